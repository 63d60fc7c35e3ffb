#include "control/process_identity.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <charconv>
#include <csignal>
#include <cstdlib>
#include <format>
#include <fstream>
#include <ranges>
#include <system_error>
#include <vector>

#include "io/close_on_fork.h"
#include "io/file_descriptor.h"

namespace tidepool {
namespace {

struct ProcessStat {
  bool is_zombie = false;
  uint64_t start_time = 0;
};

// Parses /proc/`directory`/stat as proc_pid_stat(5) describes it.
std::optional<ProcessStat> ReadProcessStat(const std::string& directory) {
  constexpr size_t kThreadCountIndex = 17;
  constexpr size_t kStartTimeIndex = 19;
  std::string text;
  std::getline(std::ifstream(std::format("/proc/{}/stat", directory)), text, '\0');
  // The command name may contain spaces and parentheses, so fields are counted from its end.
  std::vector<std::string_view> fields;
  const size_t name_end = text.rfind(") ");
  if (name_end == std::string::npos) return std::nullopt;
  for (const auto field : std::string_view(text).substr(name_end + 2) | std::views::split(' '))
    fields.emplace_back(field);
  if (fields.size() <= kStartTimeIndex) return std::nullopt;
  // A main thread that exited before the other threads is also reported as a zombie.
  return ProcessStat{.is_zombie = fields[0] == "Z" && fields[kThreadCountIndex] == "1",
                     .start_time = std::stoull(std::string(fields[kStartTimeIndex]))};
}

std::unexpected<Error> MakeSystemError(std::string_view action) {
  return MakeError(ErrorCode::kUnavailable, "cannot {}: {}", action,
                   std::system_category().message(errno));
}

// Returns the last locked offset of each line of /proc/locks, which every user may read. It covers
// the reader's PID namespace and those below it.
Result<std::multiset<uint64_t>> ReadLockedOffsets() {
  std::multiset<uint64_t> offsets;
  std::ifstream file("/proc/locks");
  if (!file && errno == ENOENT) return offsets;
  for (std::string line; std::getline(file, line);) {
    const std::string_view field = std::string_view(line).substr(line.rfind(' ') + 1);
    uint64_t offset = 0;
    if (std::from_chars(field.begin(), field.end(), offset).ec == std::errc())
      offsets.insert(offset);
  }
  if (!file.eof()) return MakeSystemError("read /proc/locks");
  return offsets;
}

// The kernel resumes each page of the file at a line number, so the removal of one lock can hide
// another. Two equal passes show that nothing has moved.
Result<std::set<uint64_t>> ListLockedOffsets() {
  constexpr int kMaxPassCount = 8;
  std::set<uint64_t> all_offsets;
  std::optional<std::multiset<uint64_t>> previous;
  for (int pass = 0; pass < kMaxPassCount; ++pass) {
    const Result<std::multiset<uint64_t>> offsets = ReadLockedOffsets();
    if (!offsets) return std::unexpected(offsets.error());
    all_offsets.insert_range(*offsets);
    if (std::exchange(previous, *offsets) == *offsets) break;
  }
  return all_offsets;
}

int OpenMarkerFile() { return eventfd(0, EFD_CLOEXEC); }

struct flock MakeByteLock(int16_t type, uint64_t offset) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(offset), .l_len = 1};
}

std::string ReadBootId() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

// SMBIOS reports a missing UUID as all zeros or all ones.
std::string ReadProductUuid(const std::string& directory) {
  constexpr size_t kUuidLength = 36;
  std::string uuid;
  std::ifstream(directory + "/product_uuid") >> uuid;
  const bool is_present =
      uuid.size() == kUuidLength && uuid.find_first_not_of("0fF-") != std::string::npos;
  return is_present ? uuid : "";
}

class SystemProcessTable final : public ProcessTable {
 public:
  [[nodiscard]] ProcessIdentity GetOwnIdentity() const override {
    return {ReadBootId(), GetPidNamespace(), getpid(),
            ReadProcessStat("self").value_or(ProcessStat{}).start_time};
  }

  [[nodiscard]] std::string GetMachineId() const override {
    // Only root can read the kernel's file, so a service manager passes it as a credential.
    const char* directory = secure_getenv("CREDENTIALS_DIRECTORY");
    const std::string uuid = directory == nullptr ? "" : ReadProductUuid(directory);
    return uuid.empty() ? ReadProductUuid("/sys/class/dmi/id") : uuid;
  }

  [[nodiscard]] std::optional<ProcessIdentity> FindProcess(int32_t pid) const override {
    return ReadProcessStat(std::to_string(pid)).transform([&](const ProcessStat& stat) {
      return ProcessIdentity{boot_id_, pid_namespace_, pid, stat.start_time};
    });
  }

  [[nodiscard]] bool HasExited(const ProcessIdentity& process) const override {
    if (process.boot_id.empty() || boot_id_.empty() || process.pid <= 0) return false;
    if (process.boot_id != boot_id_) return true;
    if (process.pid_namespace == 0 || process.pid_namespace != pid_namespace_) return false;
    if (const auto stat = ReadProcessStat(std::to_string(process.pid))) {
      return stat->is_zombie || (process.start_time != 0 && stat->start_time != process.start_time);
    }
    // A missing file is no proof: the hidepid mount option hides other users' processes.
    return kill(process.pid, 0) != 0 && errno == ESRCH;
  }

  // A marker is an open file description lock on byte `id` of an eventfd. All eventfds of a kernel
  // have one inode, so every process can test the lock, without a shared path or a permission.
  [[nodiscard]] Result<Marker> AddMarker(uint64_t id) const override {
    auto file = std::make_shared<CloseOnForkDescriptor>(OpenCloseOnFork(OpenMarkerFile));
    const struct flock lock = MakeByteLock(F_RDLCK, id);
    if (!*file || fcntl(file->get(), F_OFD_SETLK, &lock) != 0)
      return MakeSystemError("lock an eventfd");
    return file;
  }

  [[nodiscard]] Result<bool> HasMarker(uint64_t id) const override {
    const FileDescriptor file(OpenMarkerFile());
    struct flock lock = MakeByteLock(F_WRLCK, id);
    if (!file || fcntl(file.get(), F_OFD_GETLK, &lock) != 0)
      return MakeSystemError("test the locks of an eventfd");
    return lock.l_type != F_UNLCK;
  }

  [[nodiscard]] Task<Result<std::set<uint64_t>>> ListMarkers(Runtime& runtime) const override {
    return runtime.RunBlocking(ListLockedOffsets);
  }

 private:
  static uint64_t GetPidNamespace() {
    struct stat info{};
    return stat("/proc/self/ns/pid", &info) == 0 ? info.st_ino : 0;
  }

  // Both are of the node, which never forks. A client's child can be in another namespace.
  std::string boot_id_ = ReadBootId();
  uint64_t pid_namespace_ = GetPidNamespace();
};

}  // namespace

const ProcessTable& GetSystemProcessTable() {
  static const SystemProcessTable kTable;
  return kTable;
}

}  // namespace tidepool
