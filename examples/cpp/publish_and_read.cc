// Publishes one object to the cluster of `tidepool up` or $TIDEPOOL_CONFIG, and prints it back.

#include <tidepool/client.h>

#include <iostream>
#include <span>
#include <string>
#include <string_view>

namespace {

constexpr std::string_view kKey = "greeting.txt";
constexpr std::string_view kContent = "Hello from libtidepool";

tidepool::Result<tidepool::VersionInfo> PublishGreeting(const tidepool::Client& client) {
  tidepool::Result<tidepool::Draft> draft = client.Publish("greetings");
  if (!draft) return std::unexpected(draft.error());
  return draft->Write(kKey, std::as_bytes(std::span(kContent))).and_then([&] {
    return draft->Commit();
  });
}

tidepool::Result<std::string> PublishAndReadGreeting(const tidepool::Client& client) {
  const tidepool::Result<tidepool::Version> version =
      PublishGreeting(client).and_then([&](const tidepool::VersionInfo& published) {
        return client.Open(published.dataset, {.version = published.number});
      });
  if (!version) return std::unexpected(version.error());
  std::string text(kContent.size(), '\0');
  return version->ReadInto(kKey, 0, std::as_writable_bytes(std::span(text)))
      .transform([&](size_t byte_count) { return text.substr(0, byte_count); });
}

}  // namespace

int main() {
  const tidepool::Result<std::string> text =
      tidepool::Client::Connect().and_then(PublishAndReadGreeting);
  if (!text) {
    std::cerr << text.error().message << '\n';
    return 1;
  }
  std::cout << *text << '\n';
  return 0;
}
