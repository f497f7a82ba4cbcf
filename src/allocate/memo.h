// Remembers what was costly to work out.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

namespace needlepoint::allocate {

// Thread-safe. Forgets everything when it is full.
template <typename T>
class Memo {
 public:
  explicit Memo(size_t capacity) : capacity_(capacity) {}

  // Threads that ask for the same key wait for one call of `make`.
  template <typename Make>
  std::shared_ptr<const T> Get(const std::string& key, Make make) {
    const std::shared_ptr<Slot> slot = SlotOf(key);
    std::call_once(slot->once, [&] { slot->value = make(); });
    return {slot, &slot->value};
  }

 private:
  struct Slot {
    std::once_flag once;
    T value;
  };

  std::shared_ptr<Slot> SlotOf(const std::string& key) {
    const std::scoped_lock lock(mutex_);
    if (slots_.size() >= capacity_ && !slots_.contains(key)) slots_.clear();
    std::shared_ptr<Slot>& slot = slots_[key];
    if (!slot) slot = std::make_shared<Slot>();
    return slot;
  }

  const size_t capacity_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Slot>> slots_;
};

}  // namespace needlepoint::allocate
