// The named tokens, and a planner's copy of them.
//
//   tokens/<name>   its rights and its secret's hash. It stays when it is revoked, so that a late
//                   copy of the request that made it cannot bring it back.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>

#include "control/caller.h"
#include "control/context.h"
#include "control/token_nets.h"

namespace needlepoint::control {

inline constexpr size_t kMaxTokens = 10'000;
inline constexpr size_t kMaxNetsOfAllTokens = 1'000'000;  // All tokens are read at once.
inline constexpr size_t kMaxTokenNameBytes = 64;

struct Token {
  // Tells it from others that have had its name.
  std::string Id() const { return caller.sha256.substr(0, 12); }

  Caller caller;
  std::string created;  // RFC 3339.
  std::string revoked;  // Likewise, or empty.
};

// Such as "read, customer=acme".
std::string DescribeRights(const Caller& caller);

// The reading of a caller's token, and whether what that found still admits it.
store::Operation ReadTokenOf(const Caller& caller);
absl::Status CheckNotRevoked(const Caller& caller, const std::vector<store::Entry>& found);

// The names of the labels that the stored tokens are limited to, or were until they were revoked.
store::KeyRange AllTokens();
std::set<std::string> LabelsOfTokens(const std::vector<store::Entry>& found);

class TokenBook {
 public:
  // It lists the hashes of revoked tokens in `revoked_file`, if there is one. A token that a
  // restore brings back is then refused, and revoked again. While it cannot read that file, it
  // admits no token of a store that has been restored.
  explicit TokenBook(const Context& context, std::filesystem::path revoked_file = {});

  // By the copy, which follows the store while it can. kUnavailable for an unknown token while it
  // cannot, and otherwise kUnauthenticated.
  absl::StatusOr<Caller> Find(const std::string& sha256) const;

  // Calls back once the copy has every token that was made before now, or the store has failed.
  void CatchUp(std::function<void()> done);

  // The names of the labels that its tokens are or were limited to. None if it may be out of date.
  std::optional<std::set<std::string>> Labels() const;

  // Those of all tokens that may write, or might until they were revoked, and are limited to that
  // label. Null if there is none.
  std::shared_ptr<const TokenNets> NetsOfWriters(const std::string& label,
                                                 const std::string& value) const;

  // These ask the store. A change is logged in its commit, and is safe to repeat.
  void Confirm(const Caller& caller, std::function<void(absl::Status)> done);
  void List(Callback<std::vector<Token>> done);
  void Add(Caller caller, const Caller& by, Callback<Token> done);
  // With an id, kAlreadyExists if another token has the name by now.
  void Revoke(const std::string& name, const Caller& by, Callback<Token> done,
              const std::string& id = "");

 private:
  // Given the stored token of that name, if there is one.
  using Edit = std::function<absl::StatusOr<Token>(const std::optional<Token>&)>;

  void Load();
  void CheckContact();
  void CatchUpForWaiting();
  void Follow(store::Revision after);
  void Take(const std::vector<store::Entry>& entries);
  void RevokeAgain(const Caller& caller);
  void SyncRevoked();
  void NoteFileProblem(const absl::Status& problem);
  void Change(const std::string& name, const std::string& by, const Edit& edit,
              const Callback<Token>& done);

  const Context& context_;
  const std::filesystem::path revoked_file_;
  std::set<std::string> revoked_;  // Hashes.
  bool revoked_read_ = false;
  size_t revoked_saved_ = 0;
  bool file_fails_ = false;
  bool restored_ = true;
  bool following_ = false;
  std::vector<std::function<void()>> waiting_;  // For the next reading.
  bool catching_up_ = false;
  store::Revision caught_up_ = 0;
  Nanos last_contact_ = 0;  // On the steady clock.
  std::map<std::string, std::pair<store::Revision, Token>> by_name_;
  std::map<std::string, Caller> valid_;  // By hash.
  std::map<std::pair<std::string, std::string>, std::shared_ptr<const TokenNets>> nets_by_label_;
};

}  // namespace needlepoint::control
