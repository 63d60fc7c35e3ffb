#include "http/http_parser.h"

#include <algorithm>
#include <boost/beast/http/basic_parser.hpp>
#include <cstring>
#include <utility>

#include "http/syntax.h"

namespace tidepool {
namespace {

namespace beast_http = boost::beast::http;
using BeastError = boost::beast::error_code;
using BeastString = boost::beast::string_view;

template <bool kIsRequest>
class BeastParser final : public HttpParser, private beast_http::basic_parser<kIsRequest> {
 public:
  explicit BeastParser(bool has_no_body) {
    this->header_limit(kMaxHttpHeadSize);
    this->body_limit(boost::none);
    this->skip(has_no_body);
  }

  Result<size_t> Parse(ByteView input, MutableByteView& body) override {
    BeastError error;
    body_ = body;
    const size_t consumed = this->put(boost::asio::const_buffer(input.data(), input.size()), error);
    body = body_;
    if (error && error != beast_http::error::need_more) {
      return MakeError(ErrorCode::kMalformedData, "malformed HTTP message: {}", error.message());
    }
    return consumed;
  }

  Status ParseEndOfStream() override {
    if (IsHeadComplete() && this->need_eof()) {
      BeastError error;
      this->put_eof(error);
      if (!error) return {};
    }
    return MakeError(ErrorCode::kUnavailable, "the peer closed the connection");
  }

  [[nodiscard]] bool IsHeadComplete() const override { return this->is_header_done(); }
  [[nodiscard]] bool IsComplete() const override { return this->is_done(); }

  [[nodiscard]] std::optional<uint64_t> GetRemainingLength() const override {
    const auto length = this->content_length_remaining();
    return length ? std::optional(*length) : std::nullopt;
  }

  HttpHead& head() override { return head_; }

 private:
  void on_request_impl(beast_http::verb /*verb*/, BeastString method, BeastString target,
                       int version, BeastError& /*error*/) override {
    head_.method = method;
    head_.target = target;
    head_.keep_alive = version >= 11;
  }

  void on_response_impl(int status, BeastString /*reason*/, int version,
                        BeastError& /*error*/) override {
    head_.status = status;
    head_.keep_alive = version >= 11;
  }

  void on_field_impl(beast_http::field /*field*/, BeastString name, BeastString value,
                     BeastError& /*error*/) override {
    head_.headers.Add(ToLowercase(name), value);
  }

  void on_header_impl(BeastError& error) override {
    head_.keep_alive = head_.keep_alive && this->keep_alive();
    // Beast would parse the body of an unknown transfer coding as the next message.
    if (head_.headers.Find("transfer-encoding") && !this->chunked()) {
      error = beast_http::error::bad_transfer_encoding;
    }
  }

  size_t on_body_impl(BeastString bytes, BeastError& /*error*/) override {
    const size_t count = std::min(bytes.size(), body_.size());
    if (count > 0 && bytes.data() != AsString(body_).data()) {
      std::memcpy(body_.data(), bytes.data(), count);
    }
    body_ = body_.subspan(count);
    return count;
  }

  size_t on_chunk_body_impl(uint64_t /*remaining*/, BeastString bytes, BeastError& error) override {
    return on_body_impl(bytes, error);
  }

  void on_trailer_field_impl(beast_http::field /*field*/, BeastString /*name*/,
                             BeastString /*value*/, BeastError& /*error*/) override {}
  void on_body_init_impl(const boost::optional<uint64_t>& /*length*/,
                         BeastError& /*error*/) override {}
  void on_chunk_header_impl(uint64_t /*size*/, BeastString /*extensions*/,
                            BeastError& /*error*/) override {}
  void on_finish_impl(BeastError& /*error*/) override {}

  HttpHead head_;
  MutableByteView body_;
};

}  // namespace

std::unique_ptr<HttpParser> HttpParser::Create(HttpMessageKind kind) {
  if (kind == HttpMessageKind::kRequest) return std::make_unique<BeastParser<true>>(false);
  return std::make_unique<BeastParser<false>>(kind == HttpMessageKind::kResponseToHead);
}

}  // namespace tidepool
