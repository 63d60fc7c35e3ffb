#include "tidepool/draft.h"

#include <utility>

#include "client/api/client_impl.h"
#include "client/import/importer.h"
#include "client/write/file_publisher.h"

namespace tidepool {
namespace {

// Owns an object that is used and destroyed only on an IoThread, and never in a forked child.
template <typename T>
class ThreadBound {
 public:
  ThreadBound(IoThread& thread, std::shared_ptr<T> value) {
    std::ignore =
        binding_.GetOrCreate([&] { return std::make_unique<Binding>(thread, std::move(value)); });
  }

  // Calls `function(thread, value)` on the calling thread.
  auto Use(auto function) const -> std::invoke_result_t<decltype(function), IoThread&, T&> {
    if (const Binding* binding = binding_.Find()) return function(binding->thread, *binding->value);
    return MakeError(ErrorCode::kInvalidArgument,
                     "the draft's writer belongs to the parent process: join the draft with its "
                     "handle and another writer name");
  }

  // Runs the task of `make_task(value)` on the I/O thread.
  auto Run(auto make_task) const {
    return Use(
        [&](IoThread& thread, T& value) { return thread.Run([&] { return make_task(value); }); });
  }

 private:
  struct Binding {
    IoThread& thread;
    std::shared_ptr<T> value;

    ~Binding() {
      thread.Post([value = std::move(value)] {});
    }
  };

  ProcessLocal<Binding> binding_;
};

// The owner of the buffers of a caller's memory. Its destructor waits until no thread has one.
class BorrowedMemory {
 public:
  BorrowedMemory() = default;
  BorrowedMemory(BorrowedMemory&&) = delete;
  ~BorrowedMemory() {
    owner_.reset();
    release_->Wait();
  }

  [[nodiscard]] const std::shared_ptr<const void>& owner() const { return owner_; }

 private:
  OperationPtr release_ = std::make_shared<Operation>();
  std::shared_ptr<const void> owner_{this,
                                     [release = release_](const void*) { release->MarkDone(); }};
};

// An object that is being streamed. `builder` is null once it is closed or has failed.
struct OpenObject {
  DraftWriter& draft;
  std::unique_ptr<ObjectBuilder> builder;

  // Runs `append(*builder)`.
  Task<Status> Append(std::function<Task<Status>(ObjectBuilder&)> append) {
    if (!builder) co_return MakeClosedError();
    // If this task fails or is cancelled, the builder is destroyed with it.
    std::unique_ptr<ObjectBuilder> owned = std::move(builder);
    co_return (co_await append(*owned)).transform([&] { builder = std::move(owned); });
  }

  Task<Status> Close() {
    if (!builder) co_return MakeClosedError();
    co_return (co_await draft.CloseObject(*builder)).transform([&] { builder.reset(); });
  }

  static Status MakeClosedError() {
    return MakeError(ErrorCode::kConflict, "the object is closed, or an earlier append failed");
  }
};

}  // namespace

class Draft::Impl {
 public:
  Impl(std::shared_ptr<Client::Impl> client, IoThread& thread, std::shared_ptr<DraftWriter> writer)
      : client(std::move(client)), info(writer->info()), writer(thread, std::move(writer)) {}

  std::shared_ptr<Client::Impl> client;
  DraftInfo info;
  ThreadBound<DraftWriter> writer;
};

class ObjectWriter::Impl {
 public:
  Impl(Draft draft, IoThread& thread, std::shared_ptr<OpenObject> object)
      : draft(std::move(draft)), object(thread, std::move(object)) {}

  Draft draft;
  ThreadBound<OpenObject> object;
};

Result<Draft> OpenDraft(std::shared_ptr<Client::Impl> client, const DraftOpener& open_writer) {
  return client->GetThread().and_then([&](IoThread* thread) {
    return thread->Run([&] { return open_writer(thread->core()); })
        .transform([&](std::shared_ptr<DraftWriter> writer) {
          return Draft(
              std::make_shared<Draft::Impl>(std::move(client), *thread, std::move(writer)));
        });
  });
}

ObjectWriter::ObjectWriter(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

Status ObjectWriter::Append(std::span<const std::byte> data) {
  return impl_->object.Run([&](OpenObject& object) {
    return object.Append(std::bind_back(&ObjectBuilder::Append, data));
  });
}

Status ObjectWriter::AppendParts(std::span<const std::span<const std::byte>> parts) {
  const BorrowedMemory memory;
  return impl_->object.Run([&](OpenObject& object) {
    return object.Append([&](ObjectBuilder& builder) {
      std::vector<Buffer> buffers;
      for (const ByteView part : parts) buffers.push_back(WrapConstBytes(memory.owner(), part));
      return builder.AppendBorrowed(std::move(buffers));
    });
  });
}

Status ObjectWriter::Close() { return impl_->object.Run(std::mem_fn(&OpenObject::Close)); }

Draft::Draft(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}

const std::string& Draft::GetName() const { return impl_->info.name; }

std::string Draft::GetHandle() const { return impl_->info.dataset + "/" + impl_->info.attempt; }

Status Draft::Write(std::string_view key, std::span<const std::byte> data) {
  const BorrowedMemory memory;
  return impl_->writer.Run([&](DraftWriter& writer) {
    return writer.WriteParts(std::string(key), {WrapConstBytes(memory.owner(), data)});
  });
}

Status Draft::WriteMany(std::span<const ObjectParts> objects) {
  const BorrowedMemory memory;
  return impl_->writer.Run(
      [&](DraftWriter& writer) { return writer.WriteMany(objects, memory.owner()); });
}

Result<ObjectWriter> Draft::CreateObject(std::string_view key) {
  return impl_->writer.Use([&](IoThread& thread, DraftWriter& writer) {
    auto create_builder = [&]() -> Task<Result<std::unique_ptr<ObjectBuilder>>> {
      co_return writer.CreateObject(std::string(key));
    };
    return thread.Run(create_builder).transform([&](std::unique_ptr<ObjectBuilder> builder) {
      return ObjectWriter(std::make_shared<ObjectWriter::Impl>(
          *this, thread, std::make_shared<OpenObject>(writer, std::move(builder))));
    });
  });
}

Status Draft::WriteFile(std::string_view key, const std::filesystem::path& path) {
  return impl_->writer.Run([&](DraftWriter& writer) {
    return writer.RunInAttempt(PublishFile(writer, std::string(key), path));
  });
}

Status Draft::WriteDirectory(const std::filesystem::path& directory, std::string_view key_prefix,
                             const ProgressCallback& on_progress) {
  return impl_->writer.Use([&](IoThread& thread, DraftWriter& writer) {
    return thread.RunWithProgress(std::bind_front(PublishDirectory, std::ref(writer), directory,
                                                  std::string(key_prefix), DirectoryMode::kAdd),
                                  on_progress);
  });
}

Status Draft::MirrorDirectory(const std::filesystem::path& directory, std::string_view key_prefix,
                              const ProgressCallback& on_progress) {
  return impl_->writer.Use([&](IoThread& thread, DraftWriter& writer) {
    return thread.RunWithProgress(std::bind_front(PublishDirectory, std::ref(writer), directory,
                                                  std::string(key_prefix), DirectoryMode::kMirror),
                                  on_progress);
  });
}

Status Draft::Import(std::string_view location, const ImportOptions& options,
                     const ProgressCallback& on_progress) {
  return impl_->writer.Use([&](IoThread& thread, DraftWriter& writer) {
    return thread.RunWithProgress(
        std::bind_front(ImportObjects, std::ref(writer), std::string(location), options),
        on_progress);
  });
}

Status Draft::Remove(std::string_view key) {
  return impl_->writer.Run(
      [&](DraftWriter& writer) { return writer.RunInAttempt(writer.Remove(std::string(key))); });
}

Status Draft::Copy(std::vector<ObjectCopy> copies) {
  return impl_->writer.Run(
      [&](DraftWriter& writer) { return writer.RunInAttempt(writer.Copy(std::move(copies))); });
}

Status Draft::ExpectUnchanged(std::vector<std::string> keys, std::vector<std::string> prefixes) {
  return impl_->writer.Run([&](DraftWriter& writer) {
    return writer.ExpectUnchanged(std::move(keys), std::move(prefixes));
  });
}

Result<Version> Draft::Preview() {
  return impl_->writer.Use([&](IoThread& thread, DraftWriter& writer) {
    return thread.Run([&] { return writer.RunInAttempt(writer.Preview()); })
        .transform(std::bind_front(WrapDraftPreview, impl_->client, std::ref(thread)));
  });
}

Status Draft::Finish() {
  return impl_->writer.Run(
      [](DraftWriter& writer) { return writer.RunInAttempt(writer.Finish()); });
}

Result<VersionInfo> Draft::Commit(std::vector<std::string> writers, const CommitOptions& options) {
  return impl_->writer.Run([&](DraftWriter& writer) {
    return writer.RunInAttempt(writer.Commit(std::move(writers), options));
  });
}

Status Draft::Abort(std::optional<std::chrono::nanoseconds> timeout) {
  return impl_->writer.Run([&](DraftWriter& writer) {
    if (!timeout) return writer.Abort();
    return WithTimeout(writer.context().runtime.clock(), *timeout, writer.Abort());
  });
}

}  // namespace tidepool
