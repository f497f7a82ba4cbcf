// The answers to the questions that a node's parts put about the same cells of one table. Each part
// takes in all of them, in order, so a record that several queries need is sent once.
//
// A question may rest on what its asker knows, such as the entries that it need not be sent. That
// holds for every member too, since whatever a member learns of those cells goes through here.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "stream/puller.h"

namespace needlepoint::stream {

// What a query that has a threshold leads from. Views of the same regions of a table differ only in
// whose pins they own, so an answer about one holds for all.
struct LeadingView {
  static std::optional<LeadingView> Of(const fetch::RunSetup& setup);

  bool IsDistinct() const {
    return program->tables[view->table].kind == program::TableKind::kDistinct;
  }
  bool ReadsLike(const LeadingView& other) const;
  bool IsAskedBy(const program::Ask& ask) const;

  std::shared_ptr<const program::Program> program;
  const program::View* view = nullptr;
  Window window = 0;
  uint8_t measure = 0;
  program::Slices slices = program::kAllSlices;
};

class SharedReads {
 public:
  struct Answer {
    uint32_t member = 0;  // That asked.
    uint32_t switch_index = 0;
    program::Ask ask;
    std::vector<program::Section> sections;  // One, or none for silence.
  };

  explicit SharedReads(const Context& context) : context_(context) {}

  // The view must read like the first member's. Returns the member's number.
  uint32_t Join(LeadingView view);
  int64_t members() const { return std::ssize(members_); }
  const LeadingView& ViewOf(uint32_t member) const { return members_[member]; }

  // Whether a member's last result was throttled, yet had rows for its tuples.
  bool bears_fruit() const { return bears_fruit_; }
  void NoteFruit() { bears_fruit_ = true; }

  int64_t tuples() const { return tuples_; }

  // Members take turns, or they would ask for the same records at once. A turn lasts while a round
  // is built, and until its questions about the view are answered or overdue.
  bool MustWait(uint32_t member) const;
  // The round is being built for as long as the result is held.
  std::shared_ptr<void> BeginTurn(uint32_t member);
  void NoteRound(Round& round);

  void Record(uint32_t member, uint32_t switch_index, const std::vector<program::Ask>& asks,
              const std::vector<program::Section>& sections);
  const std::deque<Answer>& answers() const { return answers_; }

 private:
  const Context& context_;
  std::vector<LeadingView> members_;
  std::deque<Answer> answers_;
  int64_t tuples_ = 0;  // In those.
  bool bears_fruit_ = false;
  uint32_t turn_ = 0;  // Whose it is or was.
  std::weak_ptr<void> building_;
  std::vector<std::shared_ptr<SwitchRequest>> requests_;
};

}  // namespace needlepoint::stream
