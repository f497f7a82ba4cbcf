needlepoint_module(pipeline USES query config LIBRARIES absl::flat_hash_map absl::flat_hash_set absl::int128 hwy)
