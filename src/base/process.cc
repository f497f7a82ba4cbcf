#include "base/process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/file.h"

namespace needlepoint {
namespace {

namespace fs = std::filesystem;

constexpr int kLockDescriptor = 3;

// Leaves the file open. One that a reader has locked gives way to one that others cannot open.
bool TakeLock(const char* path) {
  struct flock whole = {.l_type = F_WRLCK};
  int lock = open(path, O_WRONLY | O_CREAT, 0666);
  if (lock < 0) return false;
  if (fcntl(lock, F_SETLK, &whole) == 0) return true;
  struct flock other = whole;
  if (fcntl(lock, F_GETLK, &other) != 0 || other.l_type == F_WRLCK) return false;
  if (unlink(path) != 0) return false;
  close(lock);
  lock = open(path, O_WRONLY | O_CREAT, 0600);
  return lock >= 0 && fcntl(lock, F_SETLK, &whole) == 0;
}

// Runs in the child, between vfork and exec. Returns only if it fails, with errno set.
void Become(const Command& command, char* const* arguments, pid_t parent) {
  setsid();
  if (!command.outlives_parent) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != parent) return;
  }
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  if (!command.log.empty()) {
    const int log = open(command.log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0640);
    if (log < 0) return;
    dup2(log, STDOUT_FILENO);
    dup2(log, STDERR_FILENO);
  }
  closefrom(kLockDescriptor);
  if (!command.lock.empty() && !TakeLock(command.lock.c_str())) return;
  char* none = nullptr;
  execve(arguments[0], arguments, command.inherits_environment ? environ : &none);
}

}  // namespace

std::string Exit::ToString() const {
  return signal != 0 ? fmt::format("was ended by signal {} ({})", signal, strsignal(signal))
                     : fmt::format("exited with status {}", status);
}

absl::StatusOr<Process> Process::Start(const Command& command) {
  std::vector<char*> arguments;
  for (const std::string& argument : command.arguments) {
    arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  arguments.push_back(nullptr);
  const pid_t parent = getpid();
  // vfork returns only once the child holds its lock and has become the program, or has failed to.
  volatile int failure = 0;
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (pid == 0) {
    Become(command, arguments.data(), parent);
    failure = errno;
    _exit(EXIT_FAILURE);
  }
  if (pid > 0 && failure == 0) return Process(pid);
  if (pid > 0) {
    waitpid(pid, nullptr, 0);
    errno = failure;
  }
  if (const std::optional<pid_t> twin = LockHolder(command.lock)) {
    return absl::AlreadyExistsError(
        fmt::format("process {} already holds {}", *twin, command.lock.string()));
  }
  if (failure != 0) errno = failure;
  return SystemError("cannot start " + command.arguments[0]);
}

Process& Process::operator=(Process&& other) noexcept {
  std::swap(pid_, other.pid_);
  std::swap(exit_, other.exit_);
  return *this;
}

Process::~Process() {
  if (pid_ == 0 || exit_) return;
  Signal(SIGKILL);
  while (waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

std::optional<Exit> Process::Poll() {
  if (int status = 0; pid_ != 0 && !exit_ && waitpid(pid_, &status, WNOHANG) == pid_) {
    exit_ = WIFSIGNALED(status) ? Exit{.signal = WTERMSIG(status)} : Exit{WEXITSTATUS(status)};
  }
  return exit_;
}

void Process::Signal(int signal) {
  if (pid_ != 0 && !exit_) kill(pid_, signal);
}

std::optional<pid_t> LockHolder(const fs::path& lock) {
  const Descriptor file(open(lock.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock whole = {.l_type = F_RDLCK};  // Meets only write locks: anyone can take the others.
  const bool held = fcntl(file.number(), F_GETLK, &whole) == 0 && whole.l_type != F_UNLCK;
  return held && whole.l_pid > 0 ? std::optional(whole.l_pid) : std::nullopt;
}

fs::path ThisProgram() {
  // Read once: after an upgrade, the link names a deleted file.
  static const fs::path path = fs::read_symlink("/proc/self/exe");
  return path;
}

absl::StatusOr<fs::path> FindProgram(const std::string& name) {
  const char* path = std::getenv("PATH");
  std::vector<std::string> folders = absl::StrSplit(path ? path : "", ':', absl::SkipEmpty());
  folders.insert(folders.begin(), ThisProgram().parent_path());
  for (const std::string& folder : folders) {
    fs::path program = fs::path(folder) / name;
    if (access(program.c_str(), X_OK) == 0 && fs::is_regular_file(program)) return program;
  }
  return absl::NotFoundError(
      fmt::format("{} is neither beside {} nor on PATH", name, ThisProgram().string()));
}

uint64_t RaiseOpenFileLimit() {
  rlimit limit{};
  NP_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_max;
}

void AskForTurnsOf(Nanos length) {
  struct {  // The kernel's sched_attr, whose header clashes with glibc's.
    uint32_t size;
    uint32_t policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime;
    uint64_t deadline;
    uint64_t period;
  } attributes = {};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 ||
      attributes.policy != SCHED_OTHER)
    return;
  attributes.runtime = length;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void YieldToOtherThreads() {
  constexpr int kNicest = 19;
  setpriority(PRIO_PROCESS, gettid(), kNicest);
}

ResourceUse ResourceUseOf(pid_t pid) {
  ResourceUse use;
  clockid_t clock{};
  if (timespec time{}; clock_getcpuclockid(pid, &clock) == 0 && clock_gettime(clock, &time) == 0) {
    use.cpu = time.tv_sec * kSecond + time.tv_nsec;
  }
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string word; status >> word && word != "VmHWM:";) {
  }
  int64_t kibibytes = 0;
  status >> kibibytes;
  use.peak_memory_bytes = kibibytes * 1'024;
  return use;
}

}  // namespace needlepoint
