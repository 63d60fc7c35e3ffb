#include "node/node_config.h"

#include <gmock/gmock.h>

#include "base/config.h"
#include "io/local_address.h"
#include "node/node_address.h"

namespace tidepool {
namespace {

using testing::HasSubstr;

Result<NodeConfig> ParseWithRequiredKeys(const std::string& text) {
  return ParseConfig(
      ConfigTable::ParseText("metadata = 'meta:7300'\nsource.directory = '/source'\n" + text),
      ParseNodeConfig);
}

TEST(NodeConfigTest, ParsesSizesAndChoices) {
  const Result<NodeConfig> config = ParseWithRequiredKeys(R"(
    role = "regional"
    socket_mode = 0o600
    [cache]
    memory_size = "64 MiB"
    flash_size = "2TB"
    flash_directory = "/flash"
    eviction_policy = "s3_fifo")");
  ASSERT_TRUE(config) << config.error().message;
  EXPECT_EQ(config->role, NodeRole::kRegional);
  EXPECT_EQ(config->socket_mode, 0600);
  EXPECT_EQ(config->cache.memory_size, 64 * kMiB);
  EXPECT_EQ(config->cache.flash_size, 2'000'000'000'000);
  EXPECT_EQ(config->cache.eviction_policy, EvictionPolicyKind::kS3Fifo);
}

TEST(NodeConfigTest, ErrorsNameTheKey) {
  for (const auto& [text, key] :
       {std::pair("cache.memory_size = '1 MiB'", "memory_size"),
        {"cache.flash_size = '1 GiB'", "flash_directory"},
        {"cache.flash_directory = '/flash'", "flash_size"},
        {"cache.checkpoint_share = 2", "checkpoint_share"},
        {"cache.memory = '1 GiB'", "cache.memory"},
        {"thread_count = 8\ncache.memory_size = '16 MiB'", "thread_count"},
        {"listen = 'host'", "listen"}}) {
    const Result<NodeConfig> config = ParseWithRequiredKeys(text);
    ASSERT_FALSE(config) << text;
    EXPECT_THAT(config.error().message, HasSubstr(key));
  }
}

TEST(NodeConfigTest, DefaultShardCountDependsOnCoresMemoryAndRole) {
  constexpr ResourceLimits kLarge = {.core_count = 192, .machine_core_count = 192};
  constexpr ResourceLimits kSmall = {.core_count = 2, .machine_core_count = 2};
  const NodeConfig host = {.cache = {.memory_size = 256 * kGiB}};
  EXPECT_EQ(GetShardCount(host, kLarge), 32);
  EXPECT_EQ(GetShardCount(host, {.core_count = 64, .machine_core_count = 64}), 16);
  EXPECT_EQ(GetShardCount(host, {.core_count = 6, .machine_core_count = 192}), 6);
  EXPECT_EQ(GetShardCount(host, kSmall), 1);
  EXPECT_EQ(GetShardCount({.cache = {.memory_size = 64 * kMiB}}, kLarge), 1);
  EXPECT_EQ(GetShardCount({.role = NodeRole::kRegional}, kSmall), 2);
  EXPECT_EQ(GetShardCount({.role = NodeRole::kRegional}, kLarge), 8);
  EXPECT_EQ(GetShardCount({.thread_count = 12}, kSmall), 12);
}

TEST(NodeConfigTest, DefaultMemorySizeIsARoundShareOfTheLimit) {
  EXPECT_EQ(GetDefaultMemorySize(NodeRole::kHost, {.memory_size = 128 * kGiB}), 32 * kGiB);
  EXPECT_EQ(GetDefaultMemorySize(NodeRole::kHost, {.memory_size = 127 * kGiB}), 32 * kGiB);
  EXPECT_EQ(GetDefaultMemorySize(NodeRole::kRegional, {.memory_size = 3 * kGiB}), 1536 * kMiB);
  EXPECT_EQ(GetDefaultMemorySize(NodeRole::kHost, {.memory_size = kMiB}), 4 * kMiB);
  EXPECT_EQ(ParseWithRequiredKeys("role = 'regional'")->cache.memory_size,
            GetDefaultMemorySize(NodeRole::kRegional, ReadResourceLimits()));
}

TEST(NodeAddressTest, ShardsUseConsecutivePorts) {
  EXPECT_EQ(GetListenAddress({.listen = "[::1]:7500"}, 3), "[::1]:7503");
  EXPECT_EQ(GetListenAddress({.listen = "127.0.0.1:0"}, 3), "127.0.0.1:0");
  EXPECT_FALSE(GetListenAddress({.listen = "127.0.0.1:65535"}, 1));
}

TEST(NodeAddressTest, InterfaceReplacesTheListenHost) {
  EXPECT_EQ(GetListenAddress({.listen = "0.0.0.0:7500", .interface = "lo"}, 0), "127.0.0.1:7500");
  EXPECT_THAT(GetListenAddress({.interface = "absent0"}, 0).error().message, HasSubstr("absent0"));
}

TEST(NodeAddressTest, NeverAdvertisesAWildcard) {
  EXPECT_EQ(GetAdvertisedAddress({}, "10.0.0.1:80"), "10.0.0.1:80");
  EXPECT_EQ(GetAdvertisedAddress({}, "0.0.0.0:80"), GetHostName() + ":80");
  EXPECT_EQ(GetAdvertisedAddress({.advertise_host = "gpu-7"}, "[::]:80"), "gpu-7:80");
}

}  // namespace
}  // namespace tidepool
