// The alerts that have begun since a planner last copied the open ones: see alert_ledger.h.
//
// Their `start` events go to its disk at once, as the store may be gone before the next copy.
#pragma once

#include "archive/archive.h"
#include "delivery/alerter.h"

namespace needlepoint::archive {

class NewAlerts {
 public:
  struct Starts {
    std::vector<std::string> lines;
    delivery::LongLabels long_labels;
  };

  NewAlerts(const control::Context& context, std::shared_ptr<Disk> disk)
      : context_(context), disk_(std::move(disk)) {}

  // Blocks. Gives the events on that disk, and adds their alerts to the copy.
  static Starts Load(Disk& disk, delivery::OpenAlerts& copy);

  void Begin(const Starts& loaded);  // Nothing is written before this.
  void Note(const delivery::Record& events);
  void ForgetThrough(store::Revision copied);

 private:
  void Write();

  const control::Context& context_;
  const std::shared_ptr<Disk> disk_;
  std::map<std::string, std::pair<store::Revision, std::string>> starts_;  // By id.
  delivery::LongLabels long_labels_;
  bool changed_ = false;
  bool writing_ = true;
};

}  // namespace needlepoint::archive
