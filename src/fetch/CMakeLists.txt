needlepoint_module(fetch USES emulator split)
target_link_libraries(fetch_test np_reference)
