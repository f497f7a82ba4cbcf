// The rows that a query keeps from each window, for `earlier`.
//
// The past is given twice. As bounds it allows for whatever is in doubt, and decides a result's
// rows. As far as it is known it allows for nothing, and decides the suspects. So a hole in it can
// turn a row into a suspect, but cannot take the suspect too, whatever made the hole.
#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <set>

#include "bounds/split_query.h"
#include "query/result.h"

namespace needlepoint::fetch {

// For the doubt that comes from a window of which nothing is left.
inline constexpr query::Reason kLostPast = query::Reason::kDeadline;

// Of one window. The lists are by the number of the `earlier`.
struct KeptWindow {
  int64_t Tuples() const;
  // Merges the rest of each list into one row.
  void Abridge(size_t most_rows);

  std::vector<std::vector<bounds::Row>> rows;      // Whatever the missing switches saw.
  std::vector<uint32_t> missing;                   // Switches.
  std::vector<std::vector<bounds::Row>> reported;  // As if they had none, unless that is the same.
  std::optional<query::Reason> reason;             // For any other doubt, such as that of samples.
};

// What the `earlier` steps give in one window. Fields are as above.
struct Earlier {
  std::vector<bounds::Relation> rows;
  std::set<uint32_t> missing;
  // If anything is in doubt: only the certain rows of the switches that reported, each with its
  // values at their lower bounds.
  std::vector<bounds::Relation> known;
  std::optional<query::Reason> reason;
  std::set<uint32_t> drained;         // Switches, in any of the windows.
  std::set<uint32_t> always_drained;  // In all those that one of the steps reads.
  bool sampled = false;               // Some window rests on samples, though its rows may be sure.
};

// How many of the cluster's windows later the query last reads a window's rows.
int64_t WindowsKept(const bounds::SplitQuery& query);

// That a list of a window may have, so that those of all windows fit in memory and in the store.
size_t MostKeptRows(const bounds::SplitQuery& query);

class KeptRows {
 public:
  // More different rows than this, in all windows together, stand for any rows.
  static constexpr size_t kMostDifferentRows = 250'000;

  // The query has a result in each of its windows of `timeline`, from `first` on.
  KeptRows(const bounds::SplitQuery& query, Timeline timeline, Window first);
  KeptRows(const KeptRows&) = delete;

  // Without `kept`, or if that is not of this query's shape, the window may have had any rows.
  void Add(Window window, const KeptWindow* kept, std::vector<uint32_t> drained = {});

  // Those that a result reads, and that have not been added.
  std::set<Window> Lacking(Window result) const;

  // The windows that it lacks may have had any rows.
  Earlier Recall(Window result) const;

  void Forget(Window window);
  void ForgetBefore(Window window);

 private:
  struct Shared {
    bounds::Cells cells;
    int64_t uses = 0;
  };
  // By their encoding. Most rows come again in window after window.
  using SharedRows = absl::node_hash_map<std::string, Shared>;
  struct Use {
    SharedRows::value_type* row = nullptr;
    int64_t fewest = 0;
    int64_t most = 0;
  };
  using Lists = std::vector<std::vector<Use>>;
  struct Held {
    Lists rows;
    std::vector<uint32_t> missing;
    Lists known;  // Empty if nothing is in doubt, or if nothing is known.
    std::optional<query::Reason> reason;
    std::vector<uint32_t> drained;
  };

  bool Fits(const std::vector<std::vector<bounds::Row>>& lists) const;
  // Leaves out the rows for which there is no room.
  Lists Share(const std::vector<std::vector<bounds::Row>>& lists);
  Use Share(const bounds::Row& row, std::string encoded);
  void Release(const Held& held);
  std::vector<Window> WindowsOf(const query::Step& step, Window result) const;
  bounds::Relation Gather(const query::Step& step, Window result, bool known) const;
  void NoteDrains(const query::Step& step, Window result, Earlier& earlier) const;

  std::vector<query::Step> steps_;      // Those of kEarlier, by number.
  std::vector<bounds::Totals> totals_;  // Of each of those.
  const Period period_;
  const Timeline timeline_;
  const Window first_;
  SharedRows shared_;
  std::map<Window, Held> windows_;
};

}  // namespace needlepoint::fetch
