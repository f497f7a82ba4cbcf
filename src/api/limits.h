// The API's limits. docs/reference/api.md states them.
#pragma once

#include "base/time.h"
#include "query/limits.h"

namespace needlepoint::api {

inline constexpr size_t kMaxHeaderBytes = 64 << 10;
inline constexpr size_t kMaxBodyBytes = 208 << 20;
inline constexpr int kMaxBodyDepth = 8;
inline constexpr size_t kMaxBodyValues = 50'000;
inline constexpr size_t kMaxBytesInAllBodies = 512 << 20;  // Being read or worked on.
inline constexpr size_t kMaxBodyBytesOfReaders = kMaxBytesInAllBodies / 2;  // Each: kMaxBodyBytes.
inline constexpr size_t kSmallBodyBytes = 64 << 10;    // One of this size needs no room.
inline constexpr size_t kSmallReplyBytes = 256 << 10;  // Only larger ones count for the next two.
inline constexpr size_t kMaxUnsentBytesOfToken = 128 << 20;
inline constexpr size_t kMaxUnsentBytesOfKind = 256 << 20;  // Tokens with a label are one kind.
inline constexpr size_t kSmallPieceBytes = 2 << 20;  // A stream may send one without that room.
inline constexpr size_t kMaxReadsOfToken = 2;        // Of results, plans and history, at once.
inline constexpr size_t kMaxReadsOfKind = 4;
inline constexpr size_t kMaxWaitingReadsOfToken = 64;
inline constexpr size_t kMaxConnections = 1'024;
inline constexpr size_t kMaxConnectionsOfReaders = 896;  // With those of tokens that have a label.
inline constexpr size_t kMaxConnectionsWithLabels = 512;
inline constexpr size_t kMaxStreams = 256;  // Of each kind of token.
inline constexpr size_t kTokensToFillLabels =
    4;                                         // One with a label gets this part of the last two.
inline constexpr size_t kMaxPlansOfToken = 4;  // Dry runs at once.
inline constexpr size_t kMaxPlansOfKind = 6;   // Readers are one kind.
inline constexpr size_t kMaxQuestionsOfToken = 2;    // About the past, at once.
inline constexpr size_t kMaxQuestionsOfKind = 4;     // Tokens with a label are one kind.
inline constexpr Nanos kQuestionLife = 5 * kSecond;  // After its client last asked for results.
inline constexpr int64_t kRequestsPerSecond = 500;   // From one address.
inline constexpr int64_t kRequestBurst = 1'000;
inline constexpr int64_t kMaxExpiringWindows = 1'200;
inline constexpr size_t kMaxMetricRowsPerColumn = 10;

inline constexpr size_t kMaxBatchEvents = 500;  // In one post to a webhook that takes batches.
inline constexpr size_t kMaxBatchBytes = 1 << 20;
inline constexpr size_t kMaxUnsavedEvents = 1'000;  // What a planner's crash can have posted again.

// From a window's close; after that its results are late.
inline constexpr int kDeadlineWindows = 2;

inline constexpr Nanos kIdleTimeout = 30 * kSecond;  // To send a request, or to take a reply.
inline constexpr Nanos kHeartbeatInterval = 250 * kMillisecond;

static_assert(kMaxBodyBytes >= 2 * (query::kMaxSourceBytes + query::kMaxTableBytes),
              "JSON escapes take room");
static_assert(kMaxBatchEvents <= kMaxUnsavedEvents);
static_assert(kMaxBodyBytes < kMaxBytesInAllBodies && kMaxStreams < kMaxConnections);

}  // namespace needlepoint::api
