#include <ranges>

#include "base/units.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/json.h"
#include "cli/output.h"
#include "tidepool/stalls.h"

namespace tidepool {
namespace {

struct StallsArguments {
  std::string job;
  std::string since = "24h";
  std::string until = "0s";
  uint32_t row_limit = 10;
};

std::string GetCauseName(StallCause cause) {
  return std::string(kStallCauseNames.at(std::to_underlying(cause)));
}

OutputJson DescribeStalls(const std::vector<StallInfo>& stalls) {
  OutputJson json = OutputJson::array();
  for (const StallInfo& stall : stalls) {
    json.push_back({{"started_at", FormatTimestamp(stall.start_time)},
                    {"duration_s", ToSeconds(stall.duration)},
                    {"cause", GetCauseName(stall.cause)},
                    {"host", stall.host},
                    {"dataset", stall.dataset},
                    {"server", stall.server},
                    {"detail", stall.detail}});
  }
  return json;
}

OutputJson DescribeReport(const StallReport& report) {
  OutputJson json = {{"history_started_at", FormatTimestamp(report.history_start)},
                     {"jobs", OutputJson::array()}};
  for (const JobStalls& job : report.jobs) {
    OutputJson lost_time;
    for (const auto [cause, time] : std::views::zip(kStallCauseNames, job.lost_time))
      lost_time[cause] = ToSeconds(time);
    json["jobs"].push_back({{"job", job.job},
                            {"lost_time_s", lost_time},
                            {"worst_stalls", DescribeStalls(job.worst_stalls)},
                            {"restarts", DescribeStalls(job.restarts)}});
  }
  return json;
}

void PrintJob(const JobStalls& job) {
  std::vector<std::string> parts;
  for (const auto [cause, time] : std::views::zip(kStallCauseNames, job.lost_time)) {
    if (time > 0s) parts.push_back(std::format("{} {}", cause, FormatDuration(time)));
  }
  PrintLine("{} waited for {}: {:n:}", EscapeText(job.job), FormatDuration(job.GetTotalLostTime()),
            parts);
  Table table = {{"START", "DURATION", "CAUSE", "NODE", "WAITING HOST", "DATASET", "DETAIL"}};
  for (const auto* stalls : {&job.worst_stalls, &job.restarts}) {
    for (const StallInfo& stall : *stalls) {
      table.push_back({FormatTimestamp(stall.start_time), FormatDuration(stall.duration),
                       GetCauseName(stall.cause), stall.server, stall.host, stall.dataset,
                       stall.detail});
    }
  }
  PrintTable(table);
  PrintLine("");
}

Status RunStalls(const CommandContext& context, const StallsArguments& arguments) {
  const StallQuery query{.job = arguments.job,
                         .min_age = *ParseDuration(arguments.until),
                         .max_age = *ParseDuration(arguments.since),
                         .row_limit = arguments.row_limit};
  if (query.min_age >= query.max_age) {
    return MakeError(ErrorCode::kInvalidArgument, "--since {} must be longer ago than --until {}",
                     arguments.since, arguments.until);
  }
  const Result<StallReport> report = context.client.ListStalls(query);
  if (!report) return std::unexpected(report.error());
  if (context.is_json) {
    PrintJson(DescribeReport(*report));
    return {};
  }
  std::ranges::for_each(report->jobs, PrintJob);
  PrintLine("{}The record begins at {}.", report->jobs.empty() ? "No stall is recorded. " : "",
            FormatTimestamp(report->history_start));
  return {};
}

}  // namespace

void AddStallsCommand(CLI::App& app) {
  auto arguments = std::make_shared<StallsArguments>();
  CLI::App& command = AddClientCommand(
      app, "stalls", "List when jobs waited or restarted, and why",
      [arguments](const CommandContext& context) { return RunStalls(context, *arguments); });
  command.add_option("JOB", arguments->job, "Only this job");
  command.add_option("--since", arguments->since, "How long ago the period begins")
      ->type_name("DURATION")
      ->capture_default_str()
      ->check(MakeValidator(ParseDuration));
  command.add_option("--until", arguments->until, "How long ago the period ends")
      ->type_name("DURATION")
      ->capture_default_str()
      ->check(MakeValidator(ParseDuration));
  command
      .add_option("--rows", arguments->row_limit, "The stalls and restarts to list for each job")
      ->capture_default_str()
      ->check(CLI::Range(1, 1000).description(""));
  command.group(kClusterGroup)
      ->footer("A job's name is its processes' TIDEPOOL_JOB, or else that of the dataset.");
}

}  // namespace tidepool
