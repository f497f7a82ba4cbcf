#include "live/silent_tunnels.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "base/file.h"
#include "packet/sequence_check.h"

namespace needlepoint {
namespace {

constexpr uint64_t kFramesOfBusyWindow = 50;
constexpr int kWindowsOfHabit = 3;  // It takes so many to become steady, or quiet again.
constexpr int kPartsOfGrace = 6;
constexpr double kPauseFade = 0.99;

}  // namespace

void HeardTunnels::Add(const Tunnel& tunnel, Nanos time, Nanos window_length) {
  const uint32_t parts =
      window_length == kNever ? ~0U : 1U << (time % window_length * kParts / window_length);
  Add(tunnel.session, {tunnel.sender, 1, parts});
}

void HeardTunnels::Add(uint64_t session, const Heard& heard) {
  if (const auto known = sessions.find(session); known != sessions.end()) {
    known->second.frames += heard.frames;
    known->second.parts |= heard.parts;
  } else if (sessions.size() < kMostTunnelSessions) {
    sessions.emplace(session, heard);
  }
}

bool SilentTunnels::Session::Take(const HeardTunnels::Heard& heard) {
  const bool is_steady = busy_windows == kWindowsOfHabit;
  bool was_silent = heard.frames == 0;
  usual_pause *= kPauseFade;
  const double expected_pause = windows_to_learn > 0 ? HeardTunnels::kParts : usual_pause;
  int64_t longest_pause = 0;
  for (int part = 0; part < HeardTunnels::kParts; ++part) {
    if ((heard.parts >> part & 1) == 0) {
      was_silent |= static_cast<double>(++silence) > 2 * expected_pause + kPartsOfGrace;
      continue;
    }
    // The silence before its first window was no pause, and nor was an outage.
    if (busy_windows > 0 && silence < (is_steady ? 1 : 2) * int64_t{HeardTunnels::kParts})
      longest_pause = std::max(longest_pause, silence);
    silence = 0;
  }
  // Nor is a short outage, or it would hide the next.
  broken_windows =
      was_silent && heard.frames > 0 ? std::min(broken_windows + 1, kWindowsOfHabit) : 0;
  const bool is_outage = static_cast<double>(longest_pause) > 2 * expected_pause + kPartsOfGrace;
  if (!is_steady || !is_outage || broken_windows == kWindowsOfHabit)
    usual_pause = std::max(usual_pause, static_cast<double>(longest_pause));
  if (heard.frames >= kFramesOfBusyWindow) {
    windows_to_learn = std::max(windows_to_learn - 1, 0);
    busy_windows = std::min(busy_windows + 1, kWindowsOfHabit);
    quiet_windows = 0;
  } else if (!is_steady || (heard.frames > 0 && ++quiet_windows == kWindowsOfHabit)) {
    busy_windows = 0;
  }
  return is_steady && was_silent;
}

SilentTunnels::SilentTunnels(std::filesystem::path folder) : folder_(std::move(folder)) {
  std::error_code error;
  for (std::filesystem::directory_iterator file(folder_, error), end; file != end;
       file.increment(error)) {
    const std::pair<std::string, std::string> name =
        absl::StrSplit(file->path().filename().string(), '-');
    const std::optional<Prefix> sender = ParsePrefix(name.first);
    uint64_t id = 0;
    if (!sender || !absl::SimpleHexAtoi(name.second, &id)) continue;
    sessions_[id] = {.sender = *sender,
                     .busy_windows = kWindowsOfHabit,
                     .silence = HeardTunnels::kParts,
                     .windows_to_learn = kWindowsOfHabit,
                     .file = file->path()};
  }
}

void SilentTunnels::UpdateFile(uint64_t id, Session& session) const {
  std::error_code error;
  if (session.busy_windows == 0 && !session.file.empty())
    std::filesystem::remove(session.file, error);
  if (session.busy_windows < kWindowsOfHabit || !session.file.empty() || folder_.empty()) return;
  const auto file = folder_ / fmt::format("{}-{:016x}", FormatAddress(session.sender), id);
  // It does not wait for the disk, as packets would be dropped meanwhile.
  if (MakeFolder(folder_).ok() && std::ofstream(file)) session.file = file;
}

std::vector<SilentTunnels::Silent> SilentTunnels::Find(const HeardTunnels& window) {
  for (const auto& [id, heard] : window.sessions) {
    if (heard.frames >= kFramesOfBusyWindow && sessions_.size() < kMostTunnelSessions)
      sessions_.try_emplace(id, Session{heard.sender});
  }
  std::vector<Silent> silent;
  for (auto& [id, session] : sessions_) {
    const auto heard = window.sessions.find(id);
    const bool is_heard = heard != window.sessions.end();
    const bool was_silent = session.Take(is_heard ? heard->second : HeardTunnels::Heard{});
    std::error_code error;
    if (!session.file.empty() && !std::filesystem::exists(session.file, error) && !error) {
      session.file.clear();
      if (!is_heard) session.busy_windows = 0;  // One that still sends gets its file again.
    }
    UpdateFile(id, session);
    if (was_silent && session.busy_windows > 0)
      silent.push_back({FormatAddress(session.sender), session.file});
  }
  std::erase_if(sessions_, [](const auto& one) { return one.second.busy_windows == 0; });
  return silent;
}

}  // namespace needlepoint
