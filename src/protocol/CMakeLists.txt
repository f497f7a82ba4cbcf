needlepoint_module(protocol USES fetch)
target_link_libraries(answers_fuzz np_allocate)
