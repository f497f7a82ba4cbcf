#include "node/relaunch.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

namespace needlepoint::node {
namespace {

constexpr char kSocketsVariable[] = "NEEDLEPOINT_RESTART_SOCKETS";
constexpr size_t kMaxCommandLineBytes = 1 << 20;

std::vector<int> OpenFiles() {
  std::vector<int> files;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    files.push_back(std::stoi(entry.path().filename()));
  }
  std::erase_if(files, [](int file) { return fcntl(file, F_GETFD) < 0; });  // The listing's own.
  return files;
}

}  // namespace

Relaunch::Relaunch() : first_files_(OpenFiles()) {
  const char* given = std::getenv(kSocketsVariable);
  if (given == nullptr) return;
  const std::pair<std::string, std::string> words = absl::StrSplit(given, ' ');
  int link = 0;
  int listener = 0;
  if (!absl::SimpleAtoi(words.first, &link) || !absl::SimpleAtoi(words.second, &listener)) return;
  std::erase_if(first_files_, [&](int file) { return file == link || file == listener; });
  sockets_ = {Descriptor(link), Descriptor(listener)};
}

std::string Relaunch::Program() {
  return reinterpret_cast<const char*>(getauxval(AT_EXECFN));  // NOLINT(performance-no-int-to-ptr)
}

absl::Status Relaunch::Run(int link, int listener) const {
  NP_ASSIGN_OR_RETURN(std::string line, ReadFile("/proc/self/cmdline", kMaxCommandLineBytes));
  std::vector<char*> arguments;
  for (size_t at = 0; at < line.size(); at += std::strlen(&line[at]) + 1)
    arguments.push_back(&line[at]);
  arguments.push_back(nullptr);
  for (const int file : OpenFiles()) {
    const bool stays =
        file == link || file == listener || std::ranges::count(first_files_, file) > 0;
    fcntl(file, F_SETFD, stays ? 0 : FD_CLOEXEC);
  }
  setenv(kSocketsVariable, fmt::format("{} {}", link, listener).c_str(), 1);
  execv(Program().c_str(), arguments.data());
  return SystemError("cannot start " + Program());
}

}  // namespace needlepoint::node
