#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "http/http_client.h"
#include "http/http_server.h"
#include "sim/simulator.h"

namespace tidepool {
namespace {

using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::StartsWith;

class HttpTest : public ::testing::Test {
 protected:
  HttpTest() { StartServer(); }

  void StartServer() {
    server_tasks_.Spawn(ServeHttp(server_.clock(),
                                  server_.network().Listen("server:80", {}).value(),
                                  std::bind_front(&HttpTest::HandleRequest, this)));
  }

  Task<Status> HandleRequest(HttpExchange& exchange) {
    ++request_count_;
    connections_.insert(&exchange.peer());
    const std::string& target = exchange.request().target;
    if (target == "/refuse") co_return co_await exchange.Respond({.status = 503, .body = "busy"});
    if (target == "/close") co_return MakeError(ErrorCode::kInternal, "requested by the test");
    if (target == "/slow") co_await server_.clock().Sleep(30s);
    if (target == "/truncate") {
      exchange.SetResponseHead(200, {}, 10);
      co_return co_await exchange.WriteBody(AsBytes("abc"));
    }
    const auto body = co_await exchange.ReadWholeBody(4 << 20);
    co_return co_await exchange.Respond({.status = body ? 200 : 413, .body = body.value_or("")});
  }

  Result<HttpResponse> Post(std::string target, std::string body, HttpHeaders headers = {}) {
    return simulator_.Run(client_.Send(
        {"POST", std::move(target), std::move(headers), {Buffer::FromString(std::move(body))}}));
  }

  // Returns the number of successful requests.
  int PostConcurrently(int request_count) {
    int success_count = 0;
    for (int index = 0; index < request_count; ++index) {
      client_tasks_.Spawn([&]() -> Task<> {
        if (co_await client_.Send({"POST"})) ++success_count;
      });
    }
    simulator_.Run(client_tasks_.Join());
    return success_count;
  }

  // Sends `request` in pieces of `piece_size`, and returns everything up to the end of the stream.
  std::string ExchangeRawBytes(std::string_view request, size_t piece_size = SIZE_MAX) {
    const auto stream = simulator_.Run(process_.network().Connect("server:80", {})).value();
    for (; !request.empty(); request.remove_prefix(std::min(piece_size, request.size()))) {
      EXPECT_TRUE(simulator_.Run(stream->Write(AsBytes(request.substr(0, piece_size)))));
      simulator_.RunFor(1ms);
    }
    std::string response;
    const Buffer buffer = Buffer::Allocate(4096);
    while (const size_t count = simulator_.Run(stream->ReadSome(buffer.span())).value_or(0)) {
      response += AsString(buffer.span().first(count));
    }
    return response;
  }

  Simulator simulator_;
  SimProcess& server_ = simulator_.AddMachine("server").AddProcess();
  SimProcess& process_ = simulator_.AddMachine("client").AddProcess();
  HttpClient client_{process_, {.address = "server:80"}};
  int request_count_ = 0;
  std::set<const PeerIdentity*> connections_;
  TaskGroup server_tasks_;
  TaskGroup client_tasks_;
};

TEST_F(HttpTest, EchoesBodiesOverOneConnection) {
  for (const size_t size : {0, 1, 4096, 3 << 20}) {
    std::string body(size, 0);
    std::ranges::generate(body, std::ref(simulator_.random()));
    EXPECT_TRUE(Post("/", body).value().body == body) << size;
  }
  EXPECT_EQ(connections_.size(), 1);
}

TEST_F(HttpTest, ReconnectsAfterTheServerRestarts) {
  ASSERT_TRUE(Post("/", "first"));
  server_tasks_.CancelAll();
  StartServer();
  EXPECT_EQ(Post("/", "second").value().body, "second");
}

TEST_F(HttpTest, ReceivesARefusalWhileSendingALargeBody) {
  const HttpResponse response = Post("/refuse", std::string(64 << 20, 'x')).value();
  EXPECT_EQ(response.status, 503);
  EXPECT_LT(process_.machine().link().sent_bytes, 4 << 20);
  EXPECT_EQ(Post("/", "next").value().body, "next");
}

TEST_F(HttpTest, ReportsATruncatedResponse) {
  EXPECT_EQ(Post("/truncate", "").error().code, ErrorCode::kUnavailable);
}

TEST_F(HttpTest, ASilentServerTimesOut) {
  EXPECT_EQ(Post("/slow", "").error().code, ErrorCode::kDeadlineExceeded);
}

TEST_F(HttpTest, AFailedRequestLeavesTheOtherConnectionsOpen) {
  ASSERT_EQ(PostConcurrently(4), 4);
  const uint64_t connection_count = client_.opened_connection_count();
  EXPECT_EQ(Post("/close", "").error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(PostConcurrently(3), 3);
  // The one further connection repeated the failed request.
  EXPECT_EQ(client_.opened_connection_count(), connection_count + 1);
}

TEST_F(HttpTest, HandshakesAreBoundedAndOutliveTheirRequests) {
  server_.machine().link().extra_latency = 1s;
  for (int index = 0; index < 100; ++index) {
    client_tasks_.Spawn([&]() -> Task<> { std::ignore = co_await client_.Send({}); });
  }
  simulator_.RunFor(500ms);
  client_tasks_.CancelAll();
  simulator_.RunFor(1s);
  EXPECT_EQ(client_.opened_connection_count(), 8);
  EXPECT_EQ(PostConcurrently(8), 8);
  EXPECT_EQ(client_.opened_connection_count(), 8);
}

TEST_F(HttpTest, EveryWaitingRequestFailsIfTheServerIsDown) {
  server_tasks_.CancelAll();
  EXPECT_EQ(PostConcurrently(100), 0);
}

TEST_F(HttpTest, DrainsOnlyASmallResponse) {
  for (const auto& [size, expected_count] : {std::pair(100'000, 1), std::pair(1'000'000, 2)}) {
    const HttpRequest request{"POST", "/", {}, {Buffer::FromString(std::string(size, 'x'))}};
    EXPECT_TRUE(simulator_.Run(client_.OpenStream(request, {.expected_body_size = size})));
    EXPECT_EQ(Post("/", "next").value().body, "next");
    EXPECT_EQ(client_.opened_connection_count(), expected_count);
  }
}

TEST_F(HttpTest, ParsesPipelinedAndChunkedRequestsInAnyPieces) {
  for (const size_t piece_size : {1, 7, 1000}) {
    const std::string response = ExchangeRawBytes(
        "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n3\r\ncde\r\n0\r\n\r\n"
        "POST / HTTP/1.1\r\nContent-Length: 3\r\nConnection: close\r\n\r\nxyz",
        piece_size);
    EXPECT_THAT(response, HasSubstr("\r\n\r\nabcdeHTTP/1.1 200"));
    EXPECT_THAT(response, EndsWith("\r\n\r\nxyz"));
  }
}

TEST_F(HttpTest, SendsContinueOnlyIfTheBodyIsRead) {
  const std::string rest =
      " HTTP/1.1\r\nExpect: 100-continue\r\nConnection: close\r\nContent-Length: 1\r\n\r\n";
  EXPECT_THAT(ExchangeRawBytes("PUT /" + rest + "x"), StartsWith("HTTP/1.1 100"));
  EXPECT_THAT(ExchangeRawBytes("PUT /refuse" + rest), StartsWith("HTTP/1.1 503"));
}

TEST_F(HttpTest, RefusesMalformedAndAmbiguousRequests) {
  for (const std::string& fields : std::vector<std::string>{
           "Content-Length: -1", "Content-Length: 99999999999999999999999",
           "Content-Length: 1\r\nContent-Length: 2",
           "Content-Length: 1\r\nTransfer-Encoding: chunked", "Transfer-Encoding: gzip",
           "Name With Spaces: x", "X-Large: " + std::string(kMaxHttpHeadSize, 'x')}) {
    EXPECT_THAT(ExchangeRawBytes("POST / HTTP/1.1\r\n" + fields + "\r\n\r\n"),
                StartsWith("HTTP/1.1 400"))
        << fields.substr(0, 60);
  }
  EXPECT_EQ(request_count_, 0);
}

TEST_F(HttpTest, RefusesAnOversizedBodyBeforeItArrives) {
  EXPECT_THAT(ExchangeRawBytes("POST / HTTP/1.1\r\nContent-Length: 1000000000000\r\n\r\n"),
              StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpTest, ClosesAConnectionWithAnUnfinishedHead) {
  EXPECT_EQ(ExchangeRawBytes("GET / HT"), "");
}

TEST(HttpHeadersTest, AValueCannotAddAField) {
  EXPECT_EQ((HttpHeaders{{"etag", "a\r\nb: c"}}).Serialize(), "etag: a  b: c\r\n");
}

}  // namespace
}  // namespace tidepool
