#include "base/base64.h"

#include <openssl/evp.h>

#include <algorithm>
#include <array>

namespace tidepool {
namespace {

bool IsBase64Digit(unsigned char character) {
  static constexpr auto kIsDigit = [] {
    std::array<bool, 256> is_digit{};
    for (const unsigned char digit :
         std::string_view("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"))
      is_digit[digit] = true;
    return is_digit;
  }();
  return kIsDigit[character];
}

// Applies one of OpenSSL's block functions, which may append a null character.
std::string Convert(decltype(EVP_EncodeBlock) function, std::string_view input, size_t size) {
  std::string output(size, '\0');
  function(reinterpret_cast<unsigned char*>(output.data()),
           reinterpret_cast<const unsigned char*>(input.data()), static_cast<int>(input.size()));
  return output;
}

}  // namespace

std::string EncodeBase64(std::string_view bytes) {
  return Convert(EVP_EncodeBlock, bytes, (bytes.size() + 2) / 3 * 4);
}

std::string DecodeBase64(std::string_view text) {
  std::string digits(text.begin(), std::ranges::find_if_not(text, IsBase64Digit));
  const size_t size = digits.size() * 3 / 4;
  digits.resize((digits.size() + 3) / 4 * 4, 'A');
  std::string bytes = Convert(EVP_DecodeBlock, digits, digits.size() / 4 * 3);
  bytes.resize(size);
  return bytes;
}

}  // namespace tidepool
