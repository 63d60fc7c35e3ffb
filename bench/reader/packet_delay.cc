#include "reader/packet_delay.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <vector>

#include "reader/blocking_socket.h"
#include "reader/worker_pool.h"

namespace tidepool::bench {

void RunPacketDelay(const std::string& device_name, Duration delay) {
  const FileDescriptor device(CheckSystemCall(open("/dev/net/tun", O_RDWR), "open /dev/net/tun"));
  // With the virtio header and offloads, large TCP segments pass without being split.
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  device_name.copy(static_cast<char*>(request.ifr_name), IFNAMSIZ - 1);
  CheckSystemCall(ioctl(device.get(), TUNSETIFF, &request), "TUNSETIFF");
  CheckSystemCall(ioctl(device.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4), "TUNSETOFFLOAD");

  WorkerPool writer(1);
  std::vector<std::byte> buffer(128 << 10);
  while (true) {
    const int size =
        CheckSystemCall(static_cast<int>(read(device.get(), buffer.data(), buffer.size())), "read");
    writer.SubmitTask([&device, release_time = std::chrono::steady_clock::now() + delay,
                       packet = std::vector(buffer.begin(), buffer.begin() + size)] {
      std::this_thread::sleep_until(release_time);
      CheckSystemCall(static_cast<int>(write(device.get(), packet.data(), packet.size())), "write");
    });
  }
}

}  // namespace tidepool::bench
