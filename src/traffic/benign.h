// The benign packets of a lane's window, as one stream for each size of flow.
#pragma once

#include "traffic/flow_maker.h"
#include "traffic/stream.h"

namespace needlepoint::traffic {

// `maker` must outlive the streams.
Streams BenignStreams(const Network& network, const FlowMaker& maker, const LaneWindow& where);

}  // namespace needlepoint::traffic
