// Publishes a version of the dataset "greetings" and reads a range of it back.
#include <tidepool/client.h>

#include <cstdlib>
#include <iostream>

template <typename T>
T ValueOrExit(tidepool::Result<T> result) {
  if (!result) {
    std::cerr << result.error().message << '\n';
    std::exit(EXIT_FAILURE);
  }
  return *std::move(result);
}

int main() {
  const tidepool::Client client = ValueOrExit(tidepool::Client::Connect());

  tidepool::Draft draft = ValueOrExit(client.Publish("greetings"));
  const std::string_view content = "hello, tidepool";
  ValueOrExit(draft.Write("en.txt", std::as_bytes(std::span(content))));
  const tidepool::VersionInfo published = ValueOrExit(draft.Commit());

  const tidepool::Version version =
      ValueOrExit(client.Open("greetings", {.version = published.number}));
  std::string buffer(8, '\0');
  tidepool::PendingRead read =
      version.ReadAsync("en.txt", /*offset=*/7, std::as_writable_bytes(std::span(buffer)));
  ValueOrExit(read.Wait());
  std::cout << buffer << '\n';
}
