// The runs in progress: begins them, grants their rounds and ends them.
#pragma once

#include <map>
#include <set>
#include <string>

#include "stream/committer.h"
#include "stream/job.h"
#include "stream/share_out.h"
#include "stream/standby.h"

namespace needlepoint::stream {

using RunFactory = std::function<std::unique_ptr<dataflow::QueryRun>(dataflow::RunSetup)>;

class Runner {
 public:
  Runner(const Context& context, RunFactory make_run, Ledger& ledger, Puller& puller,
         Standby& standby, Committer& committer);

  // Begins the runs that this node should make for windows up to `closed`.
  void Begin(Window closed, bool able);

  // Ends the runs that are over, and grants rounds to the rest.
  void Advance(Window closed);

  void MakeUpForPause();
  void AbandonAll() { jobs_.clear(); }

  std::set<Window> Windows() const;
  std::optional<Nanos> NextDeadline() const;

 private:
  using Jobs = std::map<std::pair<Window, std::string>, Job>;
  struct Memory {
    int64_t version = 0;
    Window window = 0;
    std::shared_ptr<const dataflow::Hints> hints;
  };

  void BeginFor(const Account& account, Window closed, bool able);
  void BeginJob(const Debt& debt);
  std::optional<dataflow::Layout> LayoutIn(Window window, const Debt& debt);

  bool IsOver(Job& job, bool wants_nothing);
  void End(Job& job);
  bool IsTakenOver(const Job& job) const { return job.debt().query->owner != context_.index; }
  int64_t Unspent(const Job& job, Window closed) const;
  int64_t UpcomingReservations(Window closed);
  void Grant(std::vector<Job*> ready, Window closed);

  const Context& context_;
  const RunFactory make_run_;
  Ledger& ledger_;
  Puller& puller_;
  Standby& standby_;
  Committer& committer_;
  Jobs jobs_;
  std::map<std::string, Memory> memories_;
};

}  // namespace needlepoint::stream
