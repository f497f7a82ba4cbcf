// Who changed what, written in the commit that makes the change.
//
//   change-log/extent                  the offsets of its oldest and of its next commit
//   changes/<offset>/<id>/<n>, /last   a commit's entries, in parts
//
// An offset counts the bytes logged before it, so the log is cut to size without being read. Only
// `last` goes with the commit. The other parts are written before it, and count only if it follows.
#pragma once

#include "control/revision.h"

namespace needlepoint::control {

struct LoggedChange {
  std::string time;  // RFC 3339, by the cluster's time.
  std::string by;
  std::string request;  // Its id.
  std::string subject;  // "query", "switch", "stream node" or "token".
  std::string name;
  std::string action;
  Window window = 0;  // The first that shows it.
  int64_t version = 0;
  std::string text;
  std::string earlier_text;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoggedChange, time, by, request, subject, name, action, window,
                                   version, text, earlier_text)

std::string LoggedTime(Nanos now);

// What the revision of those requests changes.
std::vector<LoggedChange> ChangesOf(const Snapshot& base, const std::vector<Request>& requests,
                                    const Revision& revision, Nanos now);

struct ChangeLog {
  static store::Operation Read();
  static absl::StatusOr<ChangeLog> Decode(const std::vector<store::Entry>& found);

  // The commit then fails if anything has been logged since this was read.
  void Append(const std::vector<LoggedChange>& changes, uint64_t id, int64_t max_bytes,
              store::Publication& to) const;

  int64_t first = 0;
  int64_t end = 0;
  store::Revision modified = 0;
};

struct ChangeLogPage {
  std::vector<LoggedChange> changes;  // The newest first. There may be none, and yet a next page.
  std::optional<int64_t> next;
};

// The page before that offset.
void ReadChangeLog(const Context& context, int64_t before, Callback<ChangeLogPage> done);

}  // namespace needlepoint::control
