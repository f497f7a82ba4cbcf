needlepoint_module(traffic USES query config LIBRARIES absl::flat_hash_map absl::strings)
