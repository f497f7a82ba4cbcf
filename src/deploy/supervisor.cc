#include "deploy/supervisor.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <fstream>

#include "base/file.h"

namespace needlepoint::deploy {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kCheckPeriod = 100 * kMillisecond;
constexpr Nanos kLeastLife = kSecond;  // Between two starts of one node.
constexpr std::streamoff kLastWordsBytes = 2'000;
constexpr int kBadInputStatus = 2;

std::string LastWords(const fs::path& log) {
  std::ifstream in(log, std::ios::ate);
  in.seekg(std::max<std::streamoff>(0, in.tellg() - kLastWordsBytes));
  std::string words(std::istreambuf_iterator<char>(in), {});
  absl::StripAsciiWhitespace(&words);
  return words;
}

}  // namespace

Supervisor::Supervisor(runtime::EventLoop& loop, Options options)
    : loop_(loop), options_(std::move(options)) {
  loop_.Every(kCheckPeriod, [this] {
    for (Child& child : children_) Check(child);
  });
}

Supervisor::~Supervisor() {
  std::vector<NodeName> stopped;
  for (Child& child : children_) {
    if (child.process) child.process->Signal(SIGKILL);
    stopped.push_back(child.node);
  }
  children_.clear();
  // An etcd server is its guard's child, and follows it a moment later.
  options_.folder.AwaitEnd(stopped);
}

absl::Status Supervisor::Start(const NodeName& node) {
  NP_RETURN_IF_ERROR(MakeFolder(options_.folder.Log(node).parent_path()));
  NP_RETURN_IF_ERROR(MakeFolder(options_.folder.Lock(node).parent_path()));
  Child child{node};
  NP_RETURN_IF_ERROR(Launch(child));
  children_.push_back(std::move(child));
  return absl::OkStatus();
}

absl::Status Supervisor::Launch(Child& child) {
  child.started = net::SteadyNow();
  NP_ASSIGN_OR_RETURN(
      child.process,
      Process::Start({.arguments = {ThisProgram(), child.node.role, "--cluster",
                                    fs::absolute(options_.cluster_file), "--id=" + child.node.id,
                                    "--dir", fs::absolute(options_.folder.path)},
                      .log = options_.folder.Log(child.node),
                      .lock = options_.folder.Lock(child.node),
                      .outlives_parent = options_.detached}));
  return absl::OkStatus();
}

void Supervisor::Check(Child& child) {
  if (const std::optional<Exit> exit = child.process ? child.process->Poll() : std::nullopt) {
    const std::string words = LastWords(options_.folder.Log(child.node));
    const std::string what = child.node.ToString() + " " + exit->ToString();
    if (!options_.may_restart(child.node, child.restarts)) {
      return loop_.Stop({exit->status == kBadInputStatus ? absl::StatusCode::kInvalidArgument
                                                         : absl::StatusCode::kAborted,
                         words.empty() ? what : what + ":\n" + words});
    }
    spdlog::warn("{}; restarting it. {} ends: {}", what, options_.folder.Log(child.node).string(),
                 words.substr(words.rfind('\n') + 1));
    child.process.reset();
    ++child.restarts;
  }
  if (child.process || net::SteadyNow() - child.started < kLeastLife) return;
  if (const absl::Status launched = Launch(child); !launched.ok()) {
    spdlog::error("{}: {}", child.node.ToString(), std::string(launched.message()));
  }
}

void Supervisor::Release() {
  for (Child& child : children_) {
    if (child.process) child.process->Release();
  }
  children_.clear();
}

}  // namespace needlepoint::deploy
