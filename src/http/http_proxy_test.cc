#include "http/http_proxy.h"

#include <gtest/gtest.h>

namespace tidepool {
namespace {

TEST(SelectProxyTest, ParsesTheUrl) {
  const auto parse = [](std::string_view url) { return SelectProxy(url, "", "s3.test:443"); };
  EXPECT_FALSE(parse("").value());
  EXPECT_EQ(parse("proxy.test").value().value().address, "proxy.test:80");
  const HttpProxy proxy = parse("http://user:p%40ss@proxy.test:3128/").value().value();
  EXPECT_EQ(proxy.address, "proxy.test:3128");
  EXPECT_EQ(proxy.authorization, "Basic dXNlcjpwQHNz");
  EXPECT_FALSE(parse("socks5://user:secret@proxy.test:1080").error().message.contains("secret"));
}

TEST(SelectProxyTest, AppliesTheExclusions) {
  const auto uses_proxy = [](std::string_view excluded_hosts, const Address& server_address) {
    return SelectProxy("proxy.test:3128", excluded_hosts, server_address).value().has_value();
  };
  for (const char* excluded : {"*", "other, S3.test", ".s3.test", "*.test", "bucket.s3.test"}) {
    EXPECT_FALSE(uses_proxy(excluded, "bucket.s3.test:443")) << excluded;
  }
  EXPECT_TRUE(uses_proxy(",3.test,10.0.0.0/8", "bucket.s3.test:443"));
  EXPECT_FALSE(uses_proxy("10.0.0.0/8", "10.1.2.3:443"));
  EXPECT_TRUE(uses_proxy("10.0.0.0/16,2.3", "10.1.2.3:443"));
  EXPECT_FALSE(uses_proxy("", "127.0.0.5:443"));
}

}  // namespace
}  // namespace tidepool
