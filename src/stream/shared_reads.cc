#include "stream/shared_reads.h"

#include <algorithm>

namespace needlepoint::stream {

std::optional<LeadingView> LeadingView::Of(const fetch::RunSetup& setup) {
  const fetch::Layout& layout = setup.layouts[0];
  const bounds::Leaf* leaf = bounds::LeafWithThreshold(*layout.query);
  if (leaf == nullptr || leaf->lag > 0 || !layout.program || !layout.query->bands.empty())
    return std::nullopt;
  const auto view = std::ranges::find(layout.program->views, leaf->view, &program::View::id);
  if (view == layout.program->views.end()) return std::nullopt;
  return LeadingView{layout.program, &*view, setup.window, leaf->threshold->measure, setup.slices};
}

bool LeadingView::ReadsLike(const LeadingView& other) const {
  return program == other.program && window == other.window && measure == other.measure &&
         slices == other.slices && HaveSameCells(*view, *other.view);
}

bool LeadingView::IsAskedBy(const program::Ask& ask) const {
  return ask.view == view->id && ask.window == window && ask.measure == measure &&
         ask.slices == slices;
}

uint32_t SharedReads::Join(LeadingView view) {
  members_.push_back(std::move(view));
  return members_.size() - 1;
}

bool SharedReads::MustWait(uint32_t member) const {
  if (member == turn_) return false;
  const Nanos overdue = context_.clock.Awake() - context_.timing.round_trip;
  return !building_.expired() || std::ranges::any_of(requests_, [&](const auto& request) {
    return request->state != SwitchRequest::State::kClosed && request->first_sent > overdue;
  });
}

std::shared_ptr<void> SharedReads::BeginTurn(uint32_t member) {
  auto building = std::make_shared<bool>();
  turn_ = member;
  building_ = building;
  requests_.clear();
  return building;
}

void SharedReads::NoteRound(Round& round) {
  const auto reads_view = std::bind_front(&LeadingView::IsAskedBy, &members_[turn_]);
  for (SwitchRequest& request : round.requests) {
    if (std::ranges::any_of(request.asks, reads_view)) requests_.push_back(request.Share());
  }
}

void SharedReads::Record(uint32_t member, uint32_t switch_index,
                         const std::vector<program::Ask>& asks,
                         const std::vector<program::Section>& sections) {
  for (uint32_t i = 0; i < asks.size(); ++i) {
    if (!members_[member].IsAskedBy(asks[i])) continue;
    Answer answer{member, switch_index, asks[i]};
    // The last of several counts, as it does for the asker.
    for (const program::Section& section : sections) {
      if (section.ask == i) answer.sections.assign(1, section);
    }
    // A switch that missed the asker's plan may well know the other members' views.
    if (std::ranges::count(answer.sections, program::Section::State::kUnknown,
                           &program::Section::state) > 0) {
      continue;
    }
    for (program::Section& section : answer.sections) {
      section.ask = 0;
      tuples_ += section.Tuples();
    }
    answers_.push_back(std::move(answer));
  }
}

}  // namespace needlepoint::stream
