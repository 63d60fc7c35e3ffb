#include "cli/draft_arguments.h"

#include "base/units.h"
#include "cli/json.h"
#include "cli/output.h"
#include "cli/progress_bar.h"

namespace tidepool {
namespace {

constexpr Duration kAbortTimeout = 10s;

// Returns `finish()`, which may wait long for buffered uploads.
template <typename Function>
auto RunWithStatusLine(Function finish) {
  const ProgressBar bar("Making the objects durable");
  return finish();
}

Status CheckNotInterrupted() {
  if (!IsInterrupted()) return {};
  return MakeError(ErrorCode::kCancelled, "the command was interrupted");
}

Status AbandonDraft(const DraftArguments& arguments, Draft& draft, const Error& cause) {
  DeferCancellation(kAbortTimeout);
  // If this fails, the draft is collected as abandoned.
  if (arguments.options.attempt_token.empty()) (void)draft.Abort();
  return AddContext(cause, "nothing was published");
}

// A commit request takes effect even if its call is cancelled, unless an abort precedes it.
Result<VersionInfo> ResolveInterruptedCommit(const DraftArguments& arguments, Draft& draft,
                                             const Error& cause) {
  DeferCancellation(kAbortTimeout);
  const bool is_shared = !arguments.options.attempt_token.empty();
  if (!is_shared && draft.Abort(kAbortTimeout / 2))
    return AddContext(cause, "nothing was published");
  Result<VersionInfo> version = draft.Commit(arguments.committed_writers);
  // During a source outage, only the catalog has the abort.
  if (!is_shared && GetErrorCode(version) == ErrorCode::kConflict)
    return AddContext(cause, "nothing was published");
  if (GetErrorCode(version) != ErrorCode::kCancelled) return version;
  return MakeInterruptedCommitError(arguments.dataset);
}

Status FinishWriter(const CommandContext& context, const DraftArguments& arguments, Draft& draft) {
  return RunWithStatusLine([&] { return draft.Finish(); }).transform([&] {
    const std::string& writer = arguments.options.writer;
    PrintResult(context.is_json,
                {{"dataset", arguments.dataset}, {"draft", draft.GetName()}, {"writer", writer}},
                std::format("Finished writer {} of draft {}", writer, draft.GetName()));
  });
}

Status CommitDraft(const CommandContext& context, const DraftArguments& arguments, Draft& draft) {
  const Status finished =
      RunWithStatusLine([&] { return draft.Finish(); }).and_then(CheckNotInterrupted);
  if (!finished) return AbandonDraft(arguments, draft, finished.error());
  MarkCommitStarted(arguments.dataset, context.is_json);
  Result<VersionInfo> committed =
      RunWithStatusLine([&] { return draft.Commit(arguments.committed_writers); });
  if (GetErrorCode(committed) == ErrorCode::kCancelled)
    committed = ResolveInterruptedCommit(arguments, draft, committed.error());
  return committed.transform([&](const VersionInfo& version) {
    PrintResult(
        context.is_json, version,
        std::format("Published {}: {}, {}", FormatVersion(version),
                    FormatCount(version.object_count, "object"), FormatSize(version.total_bytes)));
  });
}

}  // namespace

void AddDraftArguments(CLI::App& command, DraftArguments& arguments) {
  PublishOptions& options = arguments.options;
  AddDatasetArgument(command, arguments.dataset, "Created if it does not exist")->required();
  command
      .add_option("--base", arguments.base_version,
                  "Start with the objects of this version, and upload only what differs. Only "
                  "'latest' keeps the changes of later versions")
      ->type_name("VERSION");
  command.add_flag("--checkpoint", options.is_checkpoint,
                   "Also fill the caches, for a fast restart");
  CLI::Option* draft = command
                           .add_option("--draft", options.draft,
                                       "Name the draft; reusing a name fences its earlier attempt")
                           ->type_name("NAME");

  CLI::Option* attempt =
      command
          .add_option("--attempt", options.attempt_token,
                      "Share the draft with the writers that pass the same token")
          ->type_name("TOKEN")
          ->needs(draft);
  CLI::Option* writer = command.add_option("--writer", options.writer, "This writer's unique name")
                            ->type_name("NAME")
                            ->needs(attempt);
  CLI::Option* no_commit =
      command.add_flag("--no-commit", arguments.skips_commit, "Leave the commit to another writer")
          ->needs(writer);
  CLI::Option* commit = AddListOption(command, "--commit-writers", arguments.committed_writers,
                                      "Commit the objects of these finished writers")
                            ->type_name("NAME,...")

                            ->allow_extra_args(false)
                            ->needs(writer)
                            ->excludes(no_commit);
  for (CLI::Option* option : {attempt, writer, no_commit, commit}) option->group("MANY WRITERS");
}

Status PublishDraft(const CommandContext& context, const DraftArguments& arguments,
                    const std::function<Status(Draft&)>& write_objects) {
  PublishOptions options = arguments.options;
  const bool is_shared = !options.attempt_token.empty();
  if (is_shared && !arguments.skips_commit &&
      !std::ranges::contains(arguments.committed_writers, options.writer)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--attempt requires either --no-commit, or --commit-writers with {:?} and "
                     "every other writer",
                     options.writer);
  }
  if (IsDraftName(arguments.base_version)) {
    options.base_draft = arguments.base_version;
  } else if (!arguments.base_version.empty()) {
    const Result<uint64_t> base = ParseVersionNumber(arguments.base_version);
    if (!base) return AddContext(base.error(), "--base");
    options.base_version = *base;
  }
  Result<Draft> draft = context.client.Publish(arguments.dataset, options);
  if (!draft) return std::unexpected(draft.error());
  if (Status written = write_objects(*draft).and_then(CheckNotInterrupted); !written)
    return AbandonDraft(arguments, *draft, written.error());
  return arguments.skips_commit ? FinishWriter(context, arguments, *draft)
                                : CommitDraft(context, arguments, *draft);
}

}  // namespace tidepool
