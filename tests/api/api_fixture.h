#pragma once

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <string>

#include "base/random.h"
#include "format/test_content.h"
#include "tidepool/client.h"

namespace tidepool {

// A client of the cluster in TIDEPOOL_CONFIG, and the name of a new dataset.
class ApiTest : public testing::Test {
 protected:
  Version PublishAndOpen(const std::map<std::string, std::string>& objects,
                         const PublishOptions& options = {}) {
    Draft draft = Unwrap(client_.Publish(dataset_, options));
    for (const auto& [key, content] : objects) Unwrap(draft.Write(key, AsBytes(content)));
    return CommitAndOpen(draft);
  }

  Version CommitAndOpen(Draft& draft, const std::vector<std::string>& writers = {}) {
    return Unwrap(client_.Open(dataset_, {.version = Unwrap(draft.Commit(writers)).number}));
  }

  static std::string ReadObject(const Version& version, std::string_view key) {
    return std::string(AsString(Unwrap(version.Read(key))));
  }

  size_t CountPins() { return Unwrap(client_.ListPins(dataset_)).size(); }

  Random random_{std::random_device()()};
  std::string dataset_ = GenerateId(random_);
  Client client_ = Unwrap(Client::Connect());
};

}  // namespace tidepool
