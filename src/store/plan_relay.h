// Hands plans on to switches, which do not talk to the store. Planners and stream nodes run one.
#pragma once

#include <deque>
#include <map>

#include "store/plan_follower.h"

namespace needlepoint::store {

// Its load on the store does not depend on how many switches it serves.
class PlanRelay {
 public:
  // `on_members` gets the members of the latest plan, whenever that has been loaded.
  PlanRelay(Store& store, runtime::Environment& environment,
            std::function<void(const plan::Members&)> on_members = nullptr);

  void Start();
  void SetOrigin(protocol::Origin origin);

  // With only its program and members. Null until one is loaded.
  const std::shared_ptr<const plan::Plan>& latest() const { return latest_; }
  Window FirstFrom() const { return plans_.FirstFrom(); }

  // False if the message is for someone else.
  bool Receive(protocol::NodeId from, const protocol::Message& message);

 private:
  struct Subscriber {
    int silent_periods = 0;
    std::optional<protocol::FetchPlan> fetch;  // Still to be answered.
  };
  struct Program {
    std::string body;
    std::shared_ptr<const PlanBytes> bytes;
    uint64_t hash = 0;
    // By the hash of the program that it is a patch for; 0 is whole. Empty while it is being made.
    std::map<uint64_t, std::string> packed;
  };

  void Changed();
  void Tidy();
  void Announce();
  protocol::PlanList List(bool with_plans) const;
  void EndBurst();
  void ServeAll();
  void Serve(protocol::NodeId to, Subscriber& subscriber);
  std::shared_ptr<Program> Find(const std::string& body);

  runtime::Environment& environment_;
  const std::function<void(const plan::Members&)> on_members_;
  PlanFollower plans_;
  std::optional<protocol::Origin> origin_;
  Revision revision_ = 0;  // Of the plan that was published last.
  std::shared_ptr<const plan::Plan> latest_;
  int64_t periods_ = 0;
  size_t burst_bytes_ = 0;
  std::map<protocol::NodeId, Subscriber> subscribers_;
  std::deque<std::shared_ptr<Program>> programs_;  // Recent ones, also of replaced plans.
};

}  // namespace needlepoint::store
