// Follows the stream nodes' notices for the alerter, and holds those that came before their
// results.
#pragma once

#include <map>
#include <memory>

#include "control/context.h"
#include "store/notice_log.h"

namespace needlepoint::delivery {

// It has no cursor. Each notice that it holds had no result at some revision since `loaded_at`, so
// no earlier alerter has judged that result. Nothing is read once it is destroyed.
class NoticeReader : public std::enable_shared_from_this<NoticeReader> {
 public:
  struct Held {
    std::vector<std::string> lines;
    size_t passed = 0;  // So many were taken ahead of an earlier result.
  };
  using Lines = std::map<std::pair<Window, std::string>, Held>;

  NoticeReader(const control::Context& context, store::Revision loaded_at,
               std::function<void()> on_news)
      : context_(context), loaded_at_(loaded_at), on_news_(std::move(on_news)) {}

  void Start();

  // By window and query. The alerter erases those that it is done with.
  Lines& held() { return held_; }

 private:
  // Calls the member function, unless this is destroyed by then.
  template <typename Method, typename... Bound>
  auto WhileAlive(Method method, Bound... bound) {
    return [=, weak = weak_from_this()](auto&&... arguments) {
      if (const auto self = weak.lock())
        std::invoke(method, *self, bound..., std::forward<decltype(arguments)>(arguments)...);
    };
  }

  Window OldestUseful() const;
  void TakeStored(const absl::StatusOr<store::TxnResult>& read);
  void TakeChanges(const absl::StatusOr<store::Changes>& changes);
  void Add(const std::vector<store::Entry>& entries);
  void Continue();
  void TakeCursors(const std::vector<std::string>& queries,
                   const absl::StatusOr<store::TxnResult>& read);

  const control::Context& context_;
  const store::Revision loaded_at_;
  const std::function<void()> on_news_;
  store::Revision through_ = 0;
  std::map<std::string, std::vector<store::Notice>> unchecked_;  // By query.
  Lines held_;
};

}  // namespace needlepoint::delivery
