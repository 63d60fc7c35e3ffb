#include "io/event_loop.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <latch>
#include <ranges>
#include <thread>

#include "io/close_on_fork.h"
#include "io/record_buffer_pool.h"
#include "io/serve.h"
#include "io/tls.h"

namespace tidepool {
namespace {

class EventLoopTest : public ::testing::Test {
 protected:
  EventLoopTest() { std::filesystem::create_directory(directory_); }
  ~EventLoopTest() override { std::filesystem::remove_all(directory_); }

  // Issues a certificate with the openssl program. `authority` is created on first use.
  Security IssueCredentials(const std::string& authority, const std::string& role,
                            const std::string& key_usage) {
    const std::string command = std::format(
        "cd {0} && new='openssl req -x509 -newkey ed25519 -noenc -quiet' && "
        "(test -f {1}.crt || $new -subj /CN={1} -keyout {1}.key -out {1}.crt) && "
        "$new -subj /CN={2}-1/OU={2} -CA {1}.crt -CAkey {1}.key -keyout key -out crt "
        "-addext basicConstraints=CA:FALSE -addext extendedKeyUsage={3}",
        directory_, authority, role, key_usage);
    EXPECT_EQ(std::system(command.c_str()), 0);  // NOLINT(bugprone-command-processor)
    return LoadSecurity({directory_ + "/ca.crt", directory_ + "/crt", directory_ + "/key"}).value();
  }

  Address StartEchoServer(const Address& address, ListenOptions options) {
    auto listener = loop_->network().Listen(address, std::move(options)).value();
    Address bound_address = listener->address();
    servers_.Spawn(
        ServeConnections(loop_->clock(), std::move(listener), 16, [this](Stream& stream) -> Task<> {
          last_client_ = stream.peer();
          const Buffer buffer = Buffer::Allocate(300'000);
          while (const size_t size = (co_await stream.ReadSome(buffer.span())).value_or(0)) {
            if (!co_await stream.Write(buffer.span().first(size))) break;
          }
          client_closed_.Set();
        }));
    return bound_address;
  }

  using StreamPair = std::pair<std::unique_ptr<Stream>, std::unique_ptr<Stream>>;

  // Returns the client's and the server's end of a TCP connection.
  StreamPair ConnectStreams(const Security& security) {
    const auto listener = loop_->network().Listen("127.0.0.1:0", {.security = security}).value();
    StreamPair streams;
    TaskGroup acceptor;
    acceptor.Spawn([&]() -> Task<> {
      streams.second = co_await listener->Accept();
      EXPECT_TRUE(co_await streams.second->Handshake());
    });
    streams.first = loop_->Run(loop_->network().Connect(listener->address(), security)).value();
    loop_->Run(acceptor.Join());
    return streams;
  }

  // Sends 8 MiB of random bytes and checks their echo. Returns the server's identity.
  Result<PeerIdentity> ExchangeBytes(const Address& address, const Security& security) {
    auto stream = loop_->Run(loop_->network().Connect(address, security));
    if (!stream) return std::unexpected(stream.error());
    std::string sent(8 << 20, 0);
    std::ranges::generate(sent, [&] { return static_cast<char>(loop_->random()()); });
    const Buffer received = Buffer::Allocate(sent.size());
    std::vector<Task<Status>> tasks;
    tasks.push_back((*stream)->ReadExactly(received.span()));
    tasks.push_back((*stream)->Write(AsBytes(sent)));
    for (const Status& status : loop_->Run(WhenAll(std::move(tasks)))) {
      if (!status) return std::unexpected(status.error());
    }
    EXPECT_TRUE(AsString(received.span()) == sent);
    return (*stream)->peer();
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  std::string directory_ = ::testing::TempDir() + GenerateId(loop_->random());
  PeerIdentity last_client_;
  Event client_closed_;
  TaskGroup servers_;
};

TEST_F(EventLoopTest, WakesOnTimersAndPostedFunctions) {
  Event event;
  const TimePoint deadline = loop_->clock().Now() + 5ms;
  EXPECT_FALSE(loop_->Run(WaitUntil(loop_->clock(), deadline, event)));
  EXPECT_GE(loop_->clock().Now(), deadline);
  const std::jthread thread([&] { loop_->Post([&] { event.Set(); }); });
  EXPECT_TRUE(loop_->Run(WaitUntil(loop_->clock(), deadline + 1h, event)));
}

TEST_F(EventLoopTest, ConnectsByHostNameAndReportsRefusal) {
  const Address address = StartEchoServer("localhost:0", {});
  EXPECT_TRUE(ExchangeBytes(address, {}));
  servers_.CancelAll();
  EXPECT_EQ(ExchangeBytes(address, {}).error().code, ErrorCode::kUnavailable);
  for (const char* invalid : {"localhost", "localhost:70000", ":1", "::1:80", "unix:"}) {
    EXPECT_EQ(ExchangeBytes(invalid, {}).error().code, ErrorCode::kInvalidArgument) << invalid;
  }
}

TEST_F(EventLoopTest, RefusesPlaintextListenersOutsideLoopback) {
  EXPECT_EQ(loop_->network().Listen("0.0.0.0:0", {}).error().code, ErrorCode::kPermissionDenied);
}

TEST_F(EventLoopTest, UnixSocketPassesDescriptorAndReplacesOnlyAStaleFile) {
  const std::string long_directory = directory_ + "/" + std::string(200, 'd');
  std::filesystem::create_directory(long_directory);
  const Address address = "unix:" + long_directory + "/socket";
  StartEchoServer(address, {});
  EXPECT_FALSE(loop_->network().Listen(address, {}));
  servers_.CancelAll();
  const auto memory = std::make_shared<FileDescriptor>(memfd_create("test", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(memory->get(), 123), 0);
  StartEchoServer(address, {.shared_descriptor = memory});
  EXPECT_EQ(lseek(*ExchangeBytes(address, {}).value().shared_descriptor, 0, SEEK_END), 123);
  EXPECT_EQ(last_client_.process.value_or(PeerIdentity::LocalProcess()).pid, getpid());
}

TEST_F(EventLoopTest, MutualTlsAuthenticatesBothEnds) {
  const Security node = IssueCredentials("ca", "node", "serverAuth,clientAuth");
  const Security reader = IssueCredentials("ca", "reader", "clientAuth");
  const Security foreign = IssueCredentials("other-ca", "admin", "clientAuth");
  for (const Address& requested : {Address("127.0.0.1:0"), "unix:" + directory_ + "/socket"}) {
    const Address address = StartEchoServer(requested, {.security = node});
    EXPECT_EQ(ExchangeBytes(address, reader).value().roles.ToString(), "node");
    EXPECT_FALSE(ExchangeBytes(address, foreign));
    EXPECT_FALSE(ExchangeBytes(address, {}));
    EXPECT_EQ(last_client_.name, "reader-1");
    EXPECT_EQ(last_client_.roles.ToString(), "reader");
  }
  const Address reader_address = StartEchoServer("127.0.0.1:0", {.security = reader});
  EXPECT_EQ(ExchangeBytes(reader_address, node).error().code, ErrorCode::kPermissionDenied);
}

TEST_F(EventLoopTest, TlsUpdatesItsKeysOrClosesTheConnection) {
  IssueCredentials("ca", "node", "serverAuth");
  const auto context = std::make_shared<TlsContext>(/*checks_host_name=*/false, 1 << 20);
  SSL_CTX* library_context = context->get();
  SSL_CTX_use_certificate_chain_file(library_context, (directory_ + "/crt").c_str());
  SSL_CTX_use_PrivateKey_file(library_context, (directory_ + "/key").c_str(), SSL_FILETYPE_PEM);
  std::array<int, 2> update_counts{};  // Received by the client, and by the server.
  SSL_CTX_set_msg_callback_arg(library_context, &update_counts);
  SSL_CTX_set_msg_callback(library_context, [](int is_sent, int, int type, const void* message,
                                               size_t, SSL* ssl, void* counts) {
    if (is_sent == 0 && type == SSL3_RT_HANDSHAKE &&
        *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE) {
      ++static_cast<std::array<int, 2>*>(counts)->at(SSL_is_server(ssl));
    }
  });
  const Security security{context};
  EXPECT_TRUE(ExchangeBytes(StartEchoServer("127.0.0.1:0", {.security = security}), security));
  EXPECT_THAT(update_counts, testing::Each(testing::Ge(8)));
  servers_.CancelAll();

  SSL_CTX_set_max_proto_version(library_context, TLS1_2_VERSION);
  const Address address = StartEchoServer("127.0.0.1:0", {.security = security});
  const auto stream = loop_->Run(loop_->network().Connect(address, security)).value();
  TaskGroup receiver;
  const Buffer bytes = Buffer::FromString(std::string(2 << 20, 'x'));
  receiver.Spawn([&]() -> Task<> {
    const Buffer echo = Buffer::Allocate(bytes.size());
    std::ignore = co_await stream->ReadExactly(echo.span());
  });
  EXPECT_THAT(loop_->Run(stream->Write(bytes.span())).error().message,
              testing::HasSubstr("cannot update the TLS key"));
  servers_.CancelAll();
}

TEST_F(EventLoopTest, PublicTlsChecksTheHostName) {
  IssueCredentials("ca", "node", "serverAuth -addext subjectAltName=DNS:localhost");
  const Security server = LoadServerTls(directory_ + "/crt", directory_ + "/key").value();
  const Security client = LoadPublicTls(directory_ + "/ca.crt").value();
  const uint16_t port = ParseHostPort(StartEchoServer("127.0.0.1:0", {.security = server}))->port;
  EXPECT_TRUE(ExchangeBytes(FormatHostPort("localhost", port), client));
  EXPECT_EQ(last_client_.roles.ToString(), "");
  EXPECT_EQ(ExchangeBytes(FormatHostPort("127.0.0.1", port), client).error().code,
            ErrorCode::kPermissionDenied);
}

TEST_F(EventLoopTest, ReportsAnEndOfStreamThatArrivesWithTheLastBytes) {
  for (const Security& security :
       {Security(), IssueCredentials("ca", "node", "serverAuth,clientAuth")}) {
    auto [client, server] = ConnectStreams(security);
    ASSERT_TRUE(loop_->Run(server->Write(AsBytes("abc"))));
    server.reset();
    loop_->Run(loop_->clock().Sleep(1ms));  // The poll consumes the only edge.
    const Buffer buffer = Buffer::Allocate(10);
    EXPECT_EQ(loop_->Run(client->ReadSome(buffer.span())), 3);
    EXPECT_EQ(loop_->Run(WithTimeout(loop_->clock(), 30s, client->ReadSome(buffer.span()))), 0);
  }
}

TEST_F(EventLoopTest, ASmallWindowBoundsTheUnreadBytes) {
  const auto listener = loop_->network().Listen("127.0.0.1:0", {}).value();
  const auto client = loop_
                          ->Run(loop_->network().ConnectWithOptions(
                              listener->address(), {}, {.receive_window = kSmallReceiveWindow}))
                          .value();
  const auto server = loop_->Run(listener->Accept());
  const std::string sent(100 * kSmallReceiveWindow, 'x');
  TaskGroup writer;
  writer.Spawn([&]() -> Task<> { EXPECT_TRUE(co_await server->Write(AsBytes(sent))); });
  const Buffer received = Buffer::Allocate(sent.size());
  for (MutableByteView rest = received.span(); !rest.empty();) {
    const size_t count = loop_->Run(client->ReadSome(rest)).value();
    ASSERT_GT(count, 0);
    rest = rest.subspan(count);
    loop_->Run(loop_->clock().Sleep(1ms));
    EXPECT_LE(client->GetUnreadInput().size, 2 * kSmallReceiveWindow);
  }
  loop_->Run(writer.Join());
  EXPECT_EQ(AsString(received.span()), sent);
}

// A low-water mark above the bytes that are still to come would make a read wait forever.
TEST_F(EventLoopTest, ExpectedReadsEndWhereverTheWriterPauses) {
  for (const Security& security :
       {Security(), IssueCredentials("ca", "node", "serverAuth,clientAuth")}) {
    const StreamPair streams = ConnectStreams(security);
    for (const size_t size : {1, 5000, 16'384, 16'385, 100'000, 262'144, 1, 3'000'000, 7}) {
      std::string sent(size, 0);
      std::ranges::generate(sent, std::ref(loop_->random()));
      TaskGroup writer;
      writer.Spawn([&]() -> Task<> {
        for (const auto piece : AsBytes(sent) | std::views::chunk((size / 3) + 1)) {
          co_await loop_->clock().Sleep(1ms);
          EXPECT_TRUE(co_await streams.second->Write(piece));
        }
      });
      const Buffer received = Buffer::Allocate(size);
      for (MutableByteView rest = received.span(); !rest.empty();) {
        const auto count =
            loop_->Run(WithTimeout(loop_->clock(), 30s, streams.first->ReadExpected(rest)));
        ASSERT_GT(count.value_or(0), 0) << rest.size() << " of " << size << " bytes are missing";
        rest = rest.subspan(*count);
      }
      loop_->Run(writer.Join());
      EXPECT_TRUE(AsString(received.span()) == sent);
    }
  }
}

TEST_F(EventLoopTest, TlsTransfersPartsWhileBlockedWritersHoldAllRecordBuffers) {
  const Security node = IssueCredentials("ca", "node", "serverAuth,clientAuth");
  std::string content(16 << 20, 0);
  std::generate_n(content.begin(), 1 << 20, std::ref(loop_->random()));
  const std::vector<size_t> offsets = {0, 24, 24, 100, 4200, 20'584, 20'585, 1 << 20, 1 << 20};
  std::vector<ByteView> parts;
  for (const auto [begin, end] : offsets | std::views::pairwise) {
    parts.push_back(AsBytes(content).subspan(begin, end - begin));
  }
  std::vector<StreamPair> blocked_pairs;
  TaskGroup blocked_writers;
  for (size_t count = 0; count <= RecordBufferPool::kMaxBufferCount; ++count) {
    const auto& [client, server] = blocked_pairs.emplace_back(ConnectStreams(node));
    const Buffer received = Buffer::Allocate(offsets.back());
    std::vector<Task<Status>> tasks;
    tasks.push_back(client->ReadExactly(received.span()));
    tasks.push_back(server->WriteParts(parts));
    for (const Status& status : loop_->Run(WhenAll(std::move(tasks)))) ASSERT_TRUE(status);
    EXPECT_TRUE(content.starts_with(AsString(received.span())));
    blocked_writers.Spawn([&content, stream = server.get()]() -> Task<> {
      std::ignore = co_await stream->Write(AsBytes(content));
    });
  }
}

TEST_F(EventLoopTest, ReceivesASignalThatPrecedesTheWait) {
  Task<> shutdown = loop_->WaitForShutdownSignal();
  ASSERT_EQ(raise(SIGTERM), 0);
  loop_->Run(loop_->clock().Sleep(1ms));
  Event received;
  TaskGroup tasks;
  tasks.Spawn([&]() -> Task<> {
    co_await shutdown;
    received.Set();
  });
  EXPECT_TRUE(loop_->Run(WaitUntil(loop_->clock(), loop_->clock().Now() + 30s, received)));
}

TEST_F(EventLoopTest, ForkedChildDoesNotKeepConnectionsOpen) {
  auto stream =
      loop_->Run(loop_->network().Connect(StartEchoServer("127.0.0.1:0", {}), {})).value();
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) _exit(pause());
  stream.reset();
  EXPECT_TRUE(loop_->Run(WaitUntil(loop_->clock(), loop_->clock().Now() + 30s, client_closed_)));
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

TEST(CloseOnForkTest, ChildInheritsNoDescriptorThatAnotherThreadIsOpening) {
  int raw_descriptor = -1;
  CloseOnForkDescriptor descriptor;
  std::latch created(1);
  std::latch forked(1);
  const std::jthread opener([&] {
    descriptor = OpenCloseOnFork([&] {
      raw_descriptor = memfd_create("test", MFD_CLOEXEC);
      created.count_down();
      std::this_thread::sleep_for(10ms);  // Lets an unsynchronized fork() go first.
      return raw_descriptor;
    });
    forked.wait();
  });
  created.wait();
  const pid_t child = fork();
  if (child == 0) _exit(fcntl(raw_descriptor, F_GETFD) < 0 ? 0 : 1);
  forked.count_down();
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

TEST_F(EventLoopTest, DiskReportsTypedErrors) {
  Disk& disk = loop_->disk();
  const std::string path = directory_ + "/a/b/file";
  EXPECT_EQ(loop_->Run(disk.Open(path, {.create = true})).error().code, ErrorCode::kNotFound);
  ASSERT_TRUE(loop_->Run(disk.CreateDirectories(directory_ + "/a/b")));
  const auto file = loop_->Run(disk.Open(path, {.create = true, .lock = true})).value();
  EXPECT_EQ(loop_->Run(disk.Open(path, {.lock = true})).error().code, ErrorCode::kConflict);
  ASSERT_TRUE(loop_->Run(file->WriteAt(2, Buffer::FromString("abc"))));
  EXPECT_TRUE(loop_->Run(file->Sync()));
  const Buffer buffer = Buffer::Allocate(10);
  ASSERT_EQ(loop_->Run(file->ReadAt(3, buffer)).value(), 2);
  EXPECT_EQ(AsString(buffer.span().first(2)), "bc");
  EXPECT_EQ(loop_->Run(disk.Rename(path, path, RenameMode::kFailIfExists)).error().code,
            ErrorCode::kAlreadyExists);
  ASSERT_TRUE(loop_->Run(disk.Rename(path, directory_ + "/a/c", RenameMode::kFailIfExists)));
  EXPECT_TRUE(loop_->Run(disk.SyncDirectory(directory_ + "/a")));
  const auto entries = loop_->Run(disk.ListDirectory(directory_ + "/a")).value();
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].info.type, FileType::kDirectory);
  EXPECT_EQ(entries[1].info.size, 5);
  EXPECT_EQ(loop_->Run(disk.Remove(path)).error().code, ErrorCode::kNotFound);
}

TEST(PrioritizingEventLoopTest, OutgoingConnectionOvertakesAcceptedOnes) {
  constexpr size_t kConnectionCount = 400;
  const auto loop = EventLoop::Create({.prioritizes_outgoing_connections = true});
  const auto listener = loop->network().Listen("127.0.0.1:0", {}).value();
  std::vector<std::unique_ptr<Stream>> outgoing;
  std::vector<std::unique_ptr<Stream>> accepted;
  for (size_t index = 0; index < kConnectionCount; ++index) {
    outgoing.push_back(loop->Run(loop->network().Connect(listener->address(), {})).value());
    accepted.push_back(loop->Run(listener->Accept()));
  }
  std::vector<const Stream*> read_order;
  TaskGroup reads;
  const auto start_read = [&](Stream& stream) {
    reads.Spawn([&]() -> Task<> {
      std::array<std::byte, 1> byte{};
      EXPECT_EQ(co_await stream.ReadSome(byte), 1);
      read_order.push_back(&stream);
    });
  };
  for (const auto& stream : accepted) start_read(*stream);
  start_read(*outgoing.front());
  loop->Run(loop->clock().Sleep(1ms));
  // No write suspends, so every socket is ready before the next poll.
  reads.Spawn([&]() -> Task<> {
    for (const auto& stream : outgoing)
      EXPECT_TRUE(co_await stream->Write(AsBytes(std::string_view("x"))));
    EXPECT_TRUE(co_await accepted.front()->Write(AsBytes(std::string_view("x"))));
  });
  loop->Run(reads.Join());
  EXPECT_LT(std::ranges::find(read_order, outgoing.front().get()) - read_order.begin(),
            kConnectionCount / 2);
}

}  // namespace
}  // namespace tidepool
