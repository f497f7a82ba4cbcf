#include "api/firing.h"

#include "base/compress.h"

namespace needlepoint::api {
namespace {

constexpr size_t kMostBytesInOneText = 8 << 20;
constexpr size_t kPackedPieceBytes = 256 << 10;

struct PackedText {
  void Add(std::string_view text) {
    for (size_t at = 0; at < text.size(); at += kPackedPieceBytes) {
      const std::string_view piece = text.substr(at, kPackedPieceBytes);
      std::string& packed = pieces.emplace_back(Compress(piece), piece.size()).first;
      packed.shrink_to_fit();
      bytes += packed.size();
    }
  }

  std::vector<std::pair<std::string, size_t>> pieces;  // With their sizes as text.
  size_t bytes = 0;
};

class PackedStream : public Stream {
 public:
  explicit PackedStream(std::shared_ptr<const PackedText> text) : text_(std::move(text)) {}

  void Next(std::function<void(Piece)> done) override {
    const auto& [packed, size] = text_->pieces.at(sent_++);
    done({Decompress(packed, size).value(), sent_ == text_->pieces.size()});
  }
  Piece Heartbeat() override { return {}; }
  size_t HeldBytes() const override { return text_->bytes; }

 private:
  const std::shared_ptr<const PackedText> text_;
  size_t sent_ = 0;
};

std::shared_ptr<const KeyAnswers> AnswersOf(const ResultBoard::Digest& digest) {
  if (digest.answers) return digest.answers;
  const auto result = delivery::ResultView::Parse(digest.record->lines[0]);
  return result.ok() ? KeyAnswers::ForAlerts(*result) : nullptr;
}

}  // namespace

Reply FiringReply(const Config& config, const delivery::OpenAlerts& open,
                  const std::map<std::string, ResultBoard::Digest>& latest) {
  std::string text = R"({"alerts":[)";
  const auto packed = std::make_shared<PackedText>();
  const char* comma = "";
  for (const auto& [query, alerts] : open) {
    const auto answers = latest.contains(query) ? AnswersOf(latest.at(query)) : nullptr;
    for (const auto& [key, alert] : alerts.by_key) {
      if (!alert.IsFiring()) continue;
      const bool is_known = answers && key != "null" && answers->window() >= alert.announced;
      if (text.size() > kMostBytesInOneText) packed->Add(std::exchange(text, {}));
      text += std::exchange(comma, ",");
      text += fmt::format(R"({{{},"values_window":{},"latest":{}}})",
                          DescribeAlert(config, query, alerts, key, alert), alert.ValuesWindow(),
                          is_known ? answers->Of(key) : "null");
    }
  }
  text += "]}\n";
  if (packed->pieces.empty()) return {.body = std::move(text)};
  packed->Add(text);
  return {.open_stream = [packed] { return std::make_shared<PackedStream>(packed); }};
}

}  // namespace needlepoint::api
