# Each of these tests needs 6 GiB, and 14 GiB under TSan, so at most two run at once.
foreach(test IN LISTS read_test_TESTS)
  if(test MATCHES "UploadMonitorTest.*/([0-9]+)$")
    set_tests_properties(${test} PROPERTIES RESOURCE_LOCK large_memory_${CMAKE_MATCH_1})
  endif()
endforeach()
