#include "io/loopback.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/ip/address.hpp>

namespace tidepool {

bool IsLoopbackHost(const std::string& host) {
  boost::system::error_code error;
  return boost::iequals(host, "localhost") ||
         boost::asio::ip::make_address(host, error).is_loopback();
}

}  // namespace tidepool
