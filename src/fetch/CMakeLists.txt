needlepoint_module(fetch USES emulator bounds)
target_link_libraries(fetch_test np_reference)
