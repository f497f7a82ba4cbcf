#include "program/sorted_routes.h"

#include <algorithm>
#include <mutex>

namespace needlepoint::program {
namespace {

constexpr size_t kRoutesWorthRemembering = 2'000;
constexpr size_t kRememberedRouteLists = 12;  // Of the running queries and of their next versions.

struct RouteList {
  std::vector<Prefix> given;
  std::vector<Prefix> sorted;
};
using SharedRouteList = std::shared_ptr<const RouteList>;

class RecentRouteLists {
 public:
  std::vector<SharedRouteList> All() {
    const std::scoped_lock lock(mutex_);
    return lists_;
  }

  void Use(const SharedRouteList& list) {
    const std::scoped_lock lock(mutex_);
    std::erase(lists_, list);
    lists_.insert(lists_.begin(), list);
    if (lists_.size() > kRememberedRouteLists) lists_.pop_back();
  }

 private:
  std::mutex mutex_;
  std::vector<SharedRouteList> lists_;  // The latest first.
};

SharedRouteList ListRoutes(const Table& table) {
  RouteList list;
  list.given.reserve(table.routes.size());
  for (const Route& route : table.routes) list.given.push_back(route.prefix);
  list.sorted = list.given;
  std::ranges::stable_sort(list.sorted);  // Each region's are in order already.
  return std::make_shared<const RouteList>(std::move(list));
}

SharedRouteList RecallRoutes(const Table& table) {
  static auto& recent = *new RecentRouteLists;  // Threads may still plan while the process exits.
  const std::vector<SharedRouteList> lists = recent.All();
  const auto known = std::ranges::find_if(lists, [&](const SharedRouteList& list) {
    return std::ranges::equal(list->given, table.routes, {}, {}, &Route::prefix);
  });
  SharedRouteList list = known != lists.end() ? *known : ListRoutes(table);
  recent.Use(list);
  return list;
}

}  // namespace

std::shared_ptr<const std::vector<Prefix>> SortedRoutes(const Table& table) {
  const SharedRouteList list =
      table.routes.size() < kRoutesWorthRemembering ? ListRoutes(table) : RecallRoutes(table);
  return {list, &list->sorted};
}

}  // namespace needlepoint::program
