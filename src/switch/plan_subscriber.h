// A switch's view of the plans, which it gets from the relays of planners and stream nodes.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "runtime/environment.h"
#include "store/plan_log.h"
#include "timeline/seal_log.h"

namespace needlepoint::switches {

// It listens to up to three planners at once, so that losing one delays no plan. While none of them
// answers and reaches the store, it also tries the stream nodes in turn, whose budgets that costs.
// Lives as long as its process.
class PlanSubscriber {
 public:
  // Switches with consecutive `seat`s spread evenly over the relays.
  PlanSubscriber(runtime::Environment& environment, const Config& config, uint32_t seat);

  void Start();

  // Replaces the last. It runs when a plan is listed or loaded.
  void OnChange(std::function<void()> callback) { on_change_ = std::move(callback); }
  // Gets the members of the latest plan, whenever that has been loaded.
  void OnMembers(std::function<void(const plan::Members&)> callback) {
    on_members_ = std::move(callback);
  }

  // False if the message is for someone else.
  bool Receive(protocol::NodeId from, protocol::Message& message);

  // Loads the plans for this window and all later ones, and frees the others.
  void NeedFrom(Window window);

  // The plan in force in `window`, with only its program and members. Null until it is loaded.
  std::shared_ptr<const plan::Plan> At(Window window) const;

  // Like At, but until that plan is loaded, gives the latest earlier one that is.
  std::shared_ptr<const plan::Plan> LatestLoaded(Window window) const;

  // Whether every plan published up to that revision is listed.
  bool HasSeen(store::Revision revision) const { return revision_ >= revision; }

  // Where the oldest plan starts; kNever if none is listed.
  Window FirstFrom() const { return listed_.empty() ? kNever : listed_.begin()->first; }

  const std::optional<protocol::Origin>& origin() const { return origin_; }

  // Planners hear the total whenever they are asked for plans.
  void AddDropped(uint64_t frames) { dropped_ += frames; }
  timeline::SealLog& seals() { return seals_; }  // And what is new in this.

 private:
  struct Source {
    protocol::Role role = protocol::Role::kStream;
    std::vector<uint32_t> choices;
    uint32_t turn = 0;
    bool in_touch = false;  // It has said that it reaches the store, since it was last asked.
    Nanos silence = 0;
    store::Revision revision = 0;  // That it listed last.
    int64_t seals_told = 0;

    protocol::NodeId id() const { return {role, choices[turn % choices.size()]}; }
  };
  struct Loaded {
    std::string body;
    std::shared_ptr<const plan::Plan> plan;
  };

  void Watch(Source& source);
  bool HasPlanner() const;
  void Note(protocol::NodeId from, const protocol::PlanList& list);
  std::map<Window, std::string>::const_iterator NextWanted() const;
  void FetchNext();
  void Fetch(int attempt);
  void Unpack(protocol::PlanProgram program);
  void Keep(const std::string& body, store::StoredPlan stored);

  runtime::Environment& environment_;
  std::vector<Source> sources_;  // The planners, then a stream node.
  std::function<void()> on_change_ = [] {};
  std::function<void(const plan::Members&)> on_members_ = [](const plan::Members&) {};

  std::optional<protocol::Origin> origin_;
  store::Revision revision_ = 0;
  std::map<Window, std::string> listed_;  // Bodies, by their first window.
  std::map<Window, Loaded> loaded_;
  std::optional<Window> needed_from_;

  std::shared_ptr<const store::PlanBytes> base_;  // The last that was loaded.
  uint64_t base_hash_ = 0;
  std::string fetching_;
  uint64_t fetches_ = 0;
  bool unpacking_ = false;
  uint64_t dropped_ = 0;
  timeline::SealLog seals_;
};

}  // namespace needlepoint::switches
