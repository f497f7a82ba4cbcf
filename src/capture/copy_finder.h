// Finds the records that show a packet for the second time. A router's capture of all its
// interfaces has a forwarded packet coming in and going out, and has a packet once more for each
// bond, bridge or VLAN interface that it passes.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "capture/copy_rules.h"
#include "capture/repeat_sampler.h"
#include "packet/timeline.h"

namespace needlepoint {

// The records that are left out of a replay.
struct Copies {
  bool Has(uint64_t record) const { return record < records.size() && records[record]; }
  std::vector<std::string> Warnings() const;

  std::vector<bool> records;
  uint64_t certain = 0;
  uint64_t doubtful = 0;
  std::set<Window> windows_in_doubt;  // Where a record that would count may have been no copy.
  bool at_tunnel_end = false;
  bool unsure_of_sender = false;                    // Of a packet that left by a core port.
  absl::flat_hash_set<uint64_t> own_at_core_ports;  // Records that count in spite of their port.
};

class CopyFinder {
 public:
  // Takes the record that the reader shows, for each in the capture's order.
  void Add(const CaptureReader& reader, const CaptureReader::Record& record) {
    if (const Nanos into = record.time - period_ * kLongestForwarding;
        last_record_ == nullptr || into < 0 || into >= kLongestForwarding) [[unlikely]] {
      period_ = WindowOf(record.time, kLongestForwarding);
      last_record_ = &last_records_[period_];
      repeats_.StartPeriod();
    }
    *last_record_ = reader.record();
    records_ = reader.record() + 1;
    has_cut_frames_ |= record.frame.bytes.size() < record.frame.wire_length;
    if (!has_several_places_) NotePlace(record);
  }

  // Searches the capture, unless all its frames are from one sender on one link, any ESP is in
  // transit, and only a few repeat, which have no numbers.
  absl::StatusOr<Copies> Finish(const std::vector<std::filesystem::path>& pieces,
                                Nanos window_length, const std::vector<uint32_t>& core_ports) const;

 private:
  void NotePlace(const CaptureReader::Record& record);
  absl::StatusOr<bool> ShowsIpsecEnd(const std::vector<std::filesystem::path>& pieces) const;
  // Calls visit(record, number) for those that Add took, though the capture may have grown since.
  template <typename Visit>
  absl::Status ReadAgain(const std::vector<std::filesystem::path>& pieces, Visit visit) const;

  std::map<int64_t, uint64_t> last_records_;  // By period of kLongestForwarding.
  int64_t period_ = 0;
  uint64_t* last_record_ = nullptr;  // Of that period.
  uint64_t records_ = 0;
  bool has_cut_frames_ = false;
  bool has_several_places_ = false;
  std::pair<uint32_t, uint64_t> first_place_;  // Its interface and sender.
  RepeatSampler repeats_;
  uint32_t last_esp_length_ = 0;
  uint64_t esp_lengths_ = 0;  // How often that has changed.
};

}  // namespace needlepoint
