needlepoint_module(traffic USES capture query config LIBRARIES absl::flat_hash_map absl::strings)
target_link_libraries(traffic_test np_reference absl::flat_hash_set)
