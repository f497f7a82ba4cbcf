needlepoint_module(packet USES base LIBRARIES absl::int128)
