needlepoint_module(pipeline USES query config LIBRARIES absl::int128 hwy)
