// Requests to a simulated S3 store that answers late, wrongly, or through a failing proxy.
#include <gtest/gtest.h>

#include <cstring>
#include <deque>

#include "base/units.h"
#include "http/http_connection.h"
#include "http/syntax.h"
#include "io/serve.h"
#include "sim/simulator.h"
#include "source/source_store.h"

namespace tidepool {
namespace {

constexpr size_t kObjectSize = 8 * kKiB;

std::string FormatResponse(int status, std::string_view body) {
  return std::format("HTTP/1.1 {} Status\r\ncontent-length: {}\r\n\r\n{}", status, body.size(),
                     body);
}

std::string FormatError(int status, std::string_view code) {
  return FormatResponse(status, std::format("<Error><Code>{}</Code></Error>", code));
}

class S3BackendTest : public ::testing::Test {
 protected:
  S3BackendTest() {
    tasks_.Spawn(ServeConnections(server_.clock(), server_.network().Listen("store:80", {}).value(),
                                  SIZE_MAX, std::bind_front(&S3BackendTest::ServeRequests, this)));
  }

  Task<> ServeRequests(Stream& stream) {
    HttpConnection connection(server_.clock(), stream, 1h);
    while (co_await connection.ReadHead(HttpMessageKind::kRequest)) {
      ++request_count_;
      if (!next_responses_.empty()) {
        const std::string response = std::move(next_responses_.front());
        next_responses_.pop_front();
        std::ignore = co_await stream.Write(AsBytes(response));
        co_return;
      }
      if (!listing_response_.empty()) {
        const bool is_listing = connection.head().target.contains("list-type");
        const std::string response =
            is_listing ? listing_response_ : FormatError(403, "AccessDenied");
        std::ignore = co_await stream.Write(AsBytes(response));
        co_return;
      }
      co_await SendObject(stream, connection.head());
    }
  }

  Task<> SendObject(Stream& stream, HttpHead request) {
    const std::string_view range =
        request.headers.Find("range").value_or("bytes=0-").substr(strlen("bytes="));
    const size_t size = kObjectSize - ParseDecimal(range.substr(0, range.find('-'))).value_or(0);
    EXPECT_GT(size, 0) << "the range is empty";
    const std::string head = std::format(
        "HTTP/1.1 206 Partial Content\r\ncontent-range: bytes {}\r\ncontent-length: {}\r\n\r\n",
        range, size);
    Duration delay = head_delay_;
    if (request.method == "GET" && !next_head_delays_.empty()) {
      delay = next_head_delays_.front();
      next_head_delays_.pop_front();
    }
    co_await server_.clock().Sleep(delay);
    std::ignore = co_await stream.Write(AsBytes(head));
    if (request.method == "HEAD") co_return;
    co_await server_.clock().Sleep(body_delay_);
    std::ignore = co_await stream.Write(AsBytes(content_).first(size));
  }

  Task<Status> ReadObject(Duration timeout = 10min) {
    const Buffer buffer = Buffer::Allocate(kObjectSize);
    const Status status = co_await WithTimeout(simulator_.clock(), timeout,
                                               store_->Read({.key = "key"}, 0, buffer, {}));
    EXPECT_TRUE(!status || AsString(buffer.span()) == content_);
    co_return status;
  }

  Simulator simulator_;
  SimProcess& server_ = simulator_.AddMachine("store").AddProcess();
  SimProcess& client_ = simulator_.AddMachine("host").AddProcess();
  const std::string content_ = std::string(kObjectSize, 'x');
  Duration head_delay_ = 10ms;
  std::deque<Duration> next_head_delays_;  // They override `head_delay_` for GET requests.
  Duration body_delay_{};
  std::deque<std::string> next_responses_;  // Each also closes its connection.
  std::string listing_response_;            // If it is set, all other requests are denied.
  size_t request_count_ = 0;
  std::unique_ptr<SourceStore> store_ =
      OpenSourceStore(client_, {.url = "s3://bucket",
                                .s3 = {.endpoint = "http://store",
                                       .access_key_id = "id",
                                       .secret_access_key = "secret"}})
          .value();
  TaskGroup tasks_;
};

TEST_F(S3BackendTest, APausedReaderRequestsNoEmptyRange) {
  head_delay_ = 1ms;
  body_delay_ = 40ms;
  for (Duration pause_start = 10ms; pause_start < 200ms; pause_start += 20ms) {
    TaskGroup reads;
    for (int index = 0; index < 120; ++index) {
      reads.Spawn([this]() -> Task<> { EXPECT_TRUE(co_await ReadObject()); });
    }
    simulator_.RunFor(pause_start);
    client_.SetPaused(true);
    simulator_.RunFor(650ms);
    client_.SetPaused(false);
    simulator_.Run(reads.Join());
    simulator_.RunFor(1min);
  }
}

TEST_F(S3BackendTest, RetriesTransientResponses) {
  const std::string throttle = FormatError(400, "Throttling");
  for (const std::string& response :
       {FormatError(499, "ClientDisconnected"), FormatResponse(499, ""),
        FormatError(400, "KMS.ThrottlingException"), FormatError(400, "IncompleteBody"),
        FormatError(400, "KMS.KeyUnavailableException"), FormatError(403, "RequestTimeTooSkewed"),
        FormatError(200, "InternalError"), throttle.substr(0, throttle.size() - 30),
        FormatResponse(404, "no route"), std::string("not HTTP\r\n\r\n")}) {
    next_responses_ = {response};
    EXPECT_TRUE(simulator_.Run(ReadObject())) << response;
  }
}

TEST_F(S3BackendTest, ReportsPermanentErrorsWithoutARetry) {
  next_responses_ = {FormatError(404, "NoSuchKey"), FormatError(400, "KMS.DisabledException")};
  EXPECT_EQ(GetErrorCode(simulator_.Run(ReadObject())), ErrorCode::kNotFound);
  EXPECT_EQ(GetErrorCode(simulator_.Run(ReadObject())), ErrorCode::kInvalidArgument);
}

TEST_F(S3BackendTest, Status404OfAProxyIsNoMissingObject) {
  next_responses_ = {FormatResponse(404, ""), FormatResponse(404, "no route")};
  EXPECT_TRUE(simulator_.Run(store_->Stat({.key = "key"})));
  next_responses_ = {FormatResponse(404, ""), FormatError(404, "NoSuchKey")};
  EXPECT_EQ(GetErrorCode(simulator_.Run(store_->Stat({.key = "key"}))), ErrorCode::kNotFound);
}

TEST_F(S3BackendTest, AnErrorWithStatus200IsNoSuccess) {
  next_responses_ = {FormatError(200, "InternalError"), FormatResponse(204, "")};
  EXPECT_TRUE(simulator_.Run(store_->Delete("key")));
  EXPECT_EQ(request_count_, 2);
}

TEST_F(S3BackendTest, AListingShowsThatADeniedObjectIsMissing) {
  listing_response_ = FormatResponse(200, "<ListBucketResult/>");
  EXPECT_EQ(GetErrorCode(simulator_.Run(ReadObject())), ErrorCode::kNotFound);
  listing_response_ = FormatError(403, "AccessDenied");
  EXPECT_EQ(GetErrorCode(simulator_.Run(ReadObject())), ErrorCode::kPermissionDenied);
}

TEST_F(S3BackendTest, OnlyTheCodeOfADeniedListingSuggestsAMissingObject) {
  const auto suggests_missing_object = [&](std::string_view code) {
    listing_response_ = FormatResponse(
        403, std::format("<Error><Code>{}</Code><Message>AccessDenied</Message></Error>", code));
    return simulator_.Run(ReadObject()).error().message.contains("s3:ListBucket");
  };
  EXPECT_TRUE(suggests_missing_object("AccessDenied"));
  EXPECT_FALSE(suggests_missing_object("SignatureDoesNotMatch"));
}

TEST_F(S3BackendTest, ReadsCompleteAtALatencyAboveTheIdleTimeout) {
  for (const Duration latency : {11s, 70s}) {
    head_delay_ = latency;
    ASSERT_TRUE(simulator_.Run(ReadObject(3 * latency)));
    request_count_ = 0;
    ASSERT_TRUE(simulator_.Run(ReadObject(latency + 1s)));
    EXPECT_EQ(request_count_, 1);
  }
}

TEST_F(S3BackendTest, ALostReissueIsRepeated) {
  next_head_delays_ = {1h, 1h};
  tasks_.Spawn([this]() -> Task<> {
    while (true) std::ignore = co_await store_->Stat({.key = "key"});
  });
  EXPECT_TRUE(simulator_.Run(ReadObject(3s)));
}

TEST_F(S3BackendTest, ALongTimeoutDoesNotDelayTheRecoveryFromLostRequests) {
  head_delay_ = 1h;
  tasks_.Spawn([this]() -> Task<> {
    co_await simulator_.clock().Sleep(3min);
    head_delay_ = 10ms;
  });
  EXPECT_TRUE(simulator_.Run(ReadObject(3min + 22s)));
  EXPECT_LE(request_count_, 3min / 10s);
}

}  // namespace
}  // namespace tidepool
