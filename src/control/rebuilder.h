// Makes plans of this release's layout from the catalogs that another release stored.
#pragma once

#include <vector>

#include "control/context.h"
#include "store/plan_log.h"

namespace needlepoint::control {

// Every stored plan is replaced, as results may still be owed under the older ones. Each keeps its
// first window, and its queries their names, versions and windows. The latest goes last, so a
// rebuild that is cut short is done again. Queries keep their forms and their room if the plans can
// be read and still fit, and are otherwise planned afresh. A query that no longer compiles or fits
// stays in the catalog as failed, with its text, and the others run.
class Rebuilder {
 public:
  explicit Rebuilder(const Context& context) : context_(context) {}

  // Does nothing while a rebuild is under way.
  void Run();

 private:
  void ReadCatalogs();
  void ReadQueries();
  void ReadTables();
  void Compile();
  void Publish(size_t index);
  void Stop(const absl::Status& why, Nanos pause);

  const Context& context_;
  bool busy_ = false;
  store::Revision revision_ = 0;  // No other planner has written a head since.
  Window settled_ = 0;
  std::vector<store::PlanHead> heads_;
  std::vector<store::Catalog> catalogs_;
  std::vector<std::string> parts_;  // Each plan's encoded queries.
  store::Tables tables_;            // Held, so that the queries that name them compile.
  std::vector<store::Publication> publications_;
};

}  // namespace needlepoint::control
