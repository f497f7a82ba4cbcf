add_subdirectory(property)

# Each *_test.py drives the built program from outside. A cluster has deadlines on the wall
# clock, so each has cores of its own, and the fault tests have the whole machine.
file(GLOB scripts CONFIGURE_DEPENDS *_test.py)
foreach(script ${scripts})
  get_filename_component(name ${script} NAME_WE)
  add_test(NAME ${name}
           COMMAND ./alone ${CMAKE_CURRENT_BINARY_DIR}/lock /usr/bin/python3 -m unittest -v ${name}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES LABELS end_to_end PROCESSORS 8 PROCESSOR_AFFINITY ON
                       TIMEOUT 3600 ENVIRONMENT NEEDLEPOINT=${CMAKE_BINARY_DIR}/needlepoint)
endforeach()
set_tests_properties(faults_test PROPERTIES RUN_SERIAL ON PROCESSOR_AFFINITY OFF)
