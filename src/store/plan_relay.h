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
  PlanRelay(Store& store, net::Environment& environment,
            std::function<void(const planning::Members&)> on_members = nullptr);

  void Start();
  void SetOrigin(messages::Origin origin);

  // With only its program and members. Null until one is loaded.
  const std::shared_ptr<const planning::Plan>& latest() const { return latest_; }
  Window FirstFrom() const { return plans_.FirstFrom(); }

  // False if the message is for someone else.
  bool Receive(messages::NodeId from, const messages::Message& message);

 private:
  struct Subscriber {
    int silent_periods = 0;
    std::optional<messages::FetchPlan> fetch;  // Still to be answered.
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
  messages::PlanList List(bool with_plans) const;
  void EndBurst();
  void ServeAll();
  void Serve(messages::NodeId to, Subscriber& subscriber);
  std::shared_ptr<Program> Find(const std::string& body);

  net::Environment& environment_;
  const std::function<void(const planning::Members&)> on_members_;
  PlanFollower plans_;
  std::optional<messages::Origin> origin_;
  Revision revision_ = 0;  // Of the plan that was published last.
  std::shared_ptr<const planning::Plan> latest_;
  int64_t periods_ = 0;
  size_t burst_bytes_ = 0;
  std::map<messages::NodeId, Subscriber> subscribers_;
  std::deque<std::shared_ptr<Program>> programs_;  // Recent ones, also of replaced plans.
};

}  // namespace needlepoint::store
