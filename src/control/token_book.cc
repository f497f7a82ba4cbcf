#include "control/token_book.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "base/file.h"
#include "control/change_log.h"
#include "store/keys.h"
#include "store/record.h"

namespace needlepoint::control {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Caller, name, sha256, writes, label, label_value,
                                                nets)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Token, caller, created, revoked)

namespace {

constexpr const char* kTokenPrefix = "tokens/";
constexpr size_t kMaxRevokedFileBytes = 1 << 30;
constexpr Nanos kLongestSilence = 3 * kBeat;

absl::Status InvalidToken() {
  return absl::UnauthenticatedError("the token is not valid, or has been revoked");
}

// A damaged one admits nobody, and its name can be used again.
std::optional<Token> TokenIn(std::span<const store::Entry> found) {
  if (found.empty()) return std::nullopt;
  absl::StatusOr<Token> token = store::ParseRecord<Token>(found[0].value);
  return token.ok() ? std::optional(*std::move(token)) : std::nullopt;
}

bool Admits(const Token& token, const Caller& caller) {
  return token.revoked.empty() && token.caller.sha256 == caller.sha256;
}

bool IsTokenName(const std::string& name) {
  return !name.empty() && name.size() <= kMaxTokenNameBytes && absl::ascii_isalnum(name[0]) &&
         std::ranges::all_of(name, [](char c) {
           return absl::ascii_isalnum(c) || c == '_' || c == '-' || c == '.' || c == '@';
         });
}

}  // namespace

std::string DescribeRights(const Caller& caller) {
  const std::string limit =
      caller.IsLimited() ? ", " + caller.label + '=' + caller.label_value : "";
  return (caller.writes ? "write" : "read") + limit +
         (caller.nets.empty() ? "" : ", nets " + absl::StrJoin(caller.nets, " "));
}

store::Operation ReadTokenOf(const Caller& caller) {
  return store::Get({kTokenPrefix + caller.name});
}

absl::Status CheckNotRevoked(const Caller& caller, const std::vector<store::Entry>& found) {
  const std::optional<Token> token = TokenIn(found);
  return (token && Admits(*token, caller)) || caller.sha256.empty() ? absl::OkStatus()
                                                                    : InvalidToken();
}

store::KeyRange AllTokens() { return store::PrefixRange(kTokenPrefix); }

std::set<std::string> LabelsOfTokens(const std::vector<store::Entry>& found) {
  std::set<std::string> labels;
  for (const store::Entry& entry : found) {
    const std::optional<Token> token = TokenIn({&entry, 1});
    if (token && token->caller.IsLimited()) labels.insert(token->caller.label);
  }
  return labels;
}

TokenBook::TokenBook(const Context& context, std::filesystem::path revoked_file)
    : context_(context), revoked_file_(std::move(revoked_file)) {
  Load();
  CheckContact();
}

// A watch that hears nothing cannot tell a quiet store from a cut.
void TokenBook::CheckContact() {
  SyncRevoked();
  context_.store.Run({.then = {ReadTokenOf({})}},
                     [this](const absl::StatusOr<store::TxnResult>& read) {
                       if (read.ok()) last_contact_ = context_.environment.Steady();
                       context_.environment.After(kBeat, [this] { CheckContact(); });
                     });
}

absl::StatusOr<Caller> TokenBook::Find(const std::string& sha256) const {
  if (!revoked_read_ && restored_)
    return absl::UnavailableError("this planner cannot read its list of revoked tokens");
  if (const auto found = valid_.find(sha256); found != valid_.end()) return found->second;
  const bool is_current =
      following_ && context_.environment.Steady() - last_contact_ < kLongestSilence;
  return is_current ? InvalidToken()
                    : absl::UnavailableError("this planner cannot read the tokens from the store");
}

void TokenBook::CatchUp(std::function<void()> done) {
  waiting_.push_back(std::move(done));
  if (!catching_up_) CatchUpForWaiting();
}

// Anybody can cause this, so one reading serves many, and takes all tokens only after a change.
void TokenBook::CatchUpForWaiting() {
  catching_up_ = !waiting_.empty();
  if (!catching_up_) return;
  const auto finish = [this, served = std::exchange(waiting_, {})] {
    for (const std::function<void()>& done : served) done();
    CatchUpForWaiting();
  };
  const auto take_log = [this, finish](const absl::StatusOr<store::TxnResult>& read) {
    if (!read.ok() || read->entries[0].empty() || read->entries[0][0].modified <= caught_up_)
      return finish();
    List([this, finish, revision = read->revision](const auto& tokens) {
      if (tokens.ok()) caught_up_ = revision;
      finish();
    });
  };
  context_.store.Run({.then = {ChangeLog::Read()}, .for_client = true}, take_log);
}

void TokenBook::Take(const std::vector<store::Entry>& entries) {
  std::map<std::pair<std::string, std::string>, std::vector<Caller>> new_writers;
  for (const store::Entry& entry : entries) {
    const std::optional<Token> token = TokenIn({&entry, 1});
    if (!token) continue;
    auto& [modified, known] = by_name_[token->caller.name];
    if (entry.modified <= modified) continue;
    valid_.erase(known.caller.sha256);
    const Caller& caller = token->caller;
    if (!caller.nets.empty() && caller.sha256 != known.caller.sha256)
      new_writers[{caller.label, caller.label_value}].push_back(caller);
    modified = entry.modified;
    known = *token;
    if (!known.revoked.empty()) {
      revoked_.insert(known.caller.sha256);
    } else if (revoked_.contains(known.caller.sha256)) {
      RevokeAgain(known.caller);
    } else {
      valid_[known.caller.sha256] = known.caller;
    }
  }
  for (const auto& [label, tokens] : new_writers) {
    std::shared_ptr<const TokenNets>& nets = nets_by_label_[label];
    nets = std::make_shared<const TokenNets>(tokens, nets.get());
  }
  SyncRevoked();
}

// A list that cannot be read is not replaced. What fails is tried again every beat.
void TokenBook::SyncRevoked() {
  std::error_code failure;
  if (!revoked_read_ && (std::filesystem::exists(revoked_file_, failure) || failure)) {
    const absl::StatusOr<std::string> listed = ReadFile(revoked_file_, kMaxRevokedFileBytes);
    if (!listed.ok()) return NoteFileProblem(listed.status());
    for (const auto hash : absl::StrSplit(*listed, '\n', absl::SkipEmpty())) {
      revoked_.emplace(hash);
      if (const auto revived = valid_.extract(std::string(hash))) RevokeAgain(revived.mapped());
    }
  }
  revoked_read_ = true;
  if (revoked_.size() == revoked_saved_ || revoked_file_.empty()) return;
  absl::Status saved = MakeFolder(revoked_file_.parent_path());
  if (saved.ok()) saved = ReplaceFile(revoked_file_, absl::StrJoin(revoked_, "\n"));
  if (saved.ok()) revoked_saved_ = revoked_.size();
  NoteFileProblem(saved);
}

void TokenBook::NoteFileProblem(const absl::Status& problem) {
  if (!std::exchange(file_fails_, !problem.ok()) && file_fails_)
    spdlog::error("cannot keep the list of revoked tokens: {}", std::string(problem.message()));
}

void TokenBook::RevokeAgain(const Caller& caller) {
  const auto revoke = [this, caller](std::optional<Token> token) -> absl::StatusOr<Token> {
    if (!token || !token->revoked.empty() || token->caller.sha256 != caller.sha256)
      return InvalidToken();
    token->revoked = LoggedTime(context_.environment.Now());
    return *token;
  };
  Change(caller.name, Caller().name, revoke, [this, caller](const absl::StatusOr<Token>& token) {
    if (token.ok() || absl::IsUnauthenticated(token.status())) return;
    context_.environment.After(kBeat, [this, caller] { RevokeAgain(caller); });
  });
}

std::optional<std::set<std::string>> TokenBook::Labels() const {
  if (!following_) return std::nullopt;
  std::set<std::string> labels;
  for (const auto& [name, known] : by_name_) {
    if (known.second.caller.IsLimited()) labels.insert(known.second.caller.label);
  }
  return labels;
}

std::shared_ptr<const TokenNets> TokenBook::NetsOfWriters(const std::string& label,
                                                          const std::string& value) const {
  const auto found = nets_by_label_.find({label, value});
  return found == nets_by_label_.end() ? nullptr : found->second;
}

void TokenBook::Load() {
  context_.store.Run({.then = {store::Get(AllTokens()), store::Get({store::kEpochKey})}},
                     [this](const absl::StatusOr<store::TxnResult>& read) {
                       following_ = read.ok();
                       if (!read.ok()) return context_.environment.After(kBeat, [this] { Load(); });
                       restored_ = !read->entries[1].empty();
                       Take(read->entries[0]);
                       Follow(read->revision);
                     });
}

void TokenBook::Follow(store::Revision after) {
  context_.store.Wait(AllTokens(), after, [this](const absl::StatusOr<store::Changes>& changes) {
    following_ = changes.ok();
    if (!changes.ok()) return context_.environment.After(kRetryDelay, [this] { Load(); });
    Take(changes->puts);
    Follow(changes->through);
  });
}

// A token with many nets is large, so it is read only if it differs from the copy.
void TokenBook::Confirm(const Caller& caller, std::function<void(absl::Status)> done) {
  const store::Operation token = ReadTokenOf(caller);
  store::Txn txn{.then = {token}, .for_client = true};
  const auto known = by_name_.find(caller.name);
  const bool is_copied = known != by_name_.end() && Admits(known->second.second, caller);
  if (is_copied) {
    txn.conditions = {{.range = token.range, .revision = known->second.first}};
    txn.otherwise = std::exchange(txn.then, {store::GetKeys(token.range)});
  }
  context_.store.Run(std::move(txn), [caller, is_copied, done = std::move(done)](
                                         const absl::StatusOr<store::TxnResult>& read) {
    if (!read.ok() || (is_copied && read->succeeded)) return done(read.status());
    done(CheckNotRevoked(caller, read->entries[0]));
  });
}

void TokenBook::List(Callback<std::vector<Token>> done) {
  context_.store.Run({.then = {store::Get(AllTokens())}, .for_client = true},
                     [this, done](const absl::StatusOr<store::TxnResult>& read) {
                       if (!read.ok()) return done(read.status());
                       Take(read->entries[0]);
                       std::vector<Token> tokens;
                       for (const auto& [name, known] : by_name_) tokens.push_back(known.second);
                       done(std::move(tokens));
                     });
}

void TokenBook::Add(Caller caller, const Caller& by, Callback<Token> done) {
  if (!IsTokenName(caller.name)) {
    return done(
        BadInput("a token's name has up to {} letters, digits, `_`, `-`, `.` and `@`, and "
                 "begins with a letter or a digit",
                 kMaxTokenNameBytes));
  }
  const auto add = [this, caller](const std::optional<Token>& old) -> absl::StatusOr<Token> {
    if (old && old->revoked.empty()) {
      const bool is_repeat = old->caller.sha256 == caller.sha256;
      if (is_repeat && DescribeRights(old->caller) == DescribeRights(caller)) return *old;
      return absl::AlreadyExistsError(fmt::format(
          "a token is named {} already; revoke it first, or pick another name", caller.name));
    }
    if (revoked_.contains(caller.sha256) || valid_.contains(caller.sha256))
      return BadInput("that secret has been used");
    if (!old && by_name_.size() >= kMaxTokens) {
      return BadInput("there are {} tokens already; reuse a revoked one's name", kMaxTokens);
    }
    size_t nets = caller.nets.size();
    for (const auto& [name, known] : by_name_)
      nets += name == caller.name ? 0 : known.second.caller.nets.size();
    if (!caller.nets.empty() && nets > kMaxNetsOfAllTokens) {
      return BadInput("all tokens together have at most {} nets; reuse a revoked one's name",
                      kMaxNetsOfAllTokens);
    }
    return Token{caller, LoggedTime(context_.environment.Now())};
  };
  Change(caller.name, by.name, add, done);
}

void TokenBook::Revoke(const std::string& name, const Caller& by, Callback<Token> done,
                       const std::string& id) {
  const auto revoke = [this, name, id](std::optional<Token> token) -> absl::StatusOr<Token> {
    if (!token) return absl::NotFoundError(fmt::format("no token is named `{}`", name));
    if (!id.empty() && id != token->Id()) {
      return absl::AlreadyExistsError(fmt::format("another token is named `{}` by now", name));
    }
    if (token->revoked.empty()) token->revoked = LoggedTime(context_.environment.Now());
    return *token;
  };
  Change(name, by.name, revoke, done);
}

void TokenBook::Change(const std::string& name, const std::string& by, const Edit& edit,
                       const Callback<Token>& done) {
  const std::string key = kTokenPrefix + name;
  const auto write = [=, this](const absl::StatusOr<store::TxnResult>& read) {
    const auto log = read.ok() ? ChangeLog::Decode(read->entries[1]) : read.status();
    if (!log.ok()) return done(log.status());
    const std::vector<store::Entry>& found = read->entries[0];
    Take(found);
    const absl::StatusOr<Token> token = edit(TokenIn(found));
    if (!token.ok()) return done(token);
    const std::string value = store::FormatRecord(*token);
    if (!found.empty() && found[0].value == value) return done(token);
    store::Publication writes{.commit = {.then = {store::Put(key, value)}}};
    log->Append({{.time = LoggedTime(context_.environment.Now()),
                  .by = by,
                  .subject = "token",
                  .name = name,
                  .action = token->revoked.empty() ? "added" : "revoked",
                  .text = DescribeRights(token->caller)}},
                context_.environment.Random(), context_.max_change_log_bytes, writes);
    context_.store.Run(writes.commit, [=, this](const absl::StatusOr<store::TxnResult>& written) {
      if (!written.ok()) return done(written.status());
      if (!written->succeeded) return Change(name, by, edit, done);
      Take({{key, value, written->revision}});
      done(token);
    });
  };
  context_.store.Run({.then = {store::Get({key}), ChangeLog::Read()}, .for_client = true}, write);
}

}  // namespace needlepoint::control
