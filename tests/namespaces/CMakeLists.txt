# add_namespace_test(TEST_NAME FILE_STEM [TEST_CASE...])
function(add_namespace_test name stem)
  add_test(NAME namespaces.${name} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${stem}_test.py
                                           ${PROJECT_BINARY_DIR}/bin ${ARGN})
  set_tests_properties(namespaces.${name} PROPERTIES LABELS system TIMEOUT 900 ENVIRONMENT
                       PYTHONPATH=${PROJECT_SOURCE_DIR}/scripts)
endfunction()

# Real Linux hosts on TAP and VXLAN attachments. Each program runs in namespaces of its own.
foreach(name real_traffic resharding gateway_restart rollout systemd_unit attachment bind_mount
                firewall_window linux_behavior floating_address floating_route
                floating_leaf_spine floating_loop floating_without_prepend
                floating_order route_lookup site_fault site_evacuation tap_reuse unprivileged_stream
                stalled_thread tap_backlog tenant_path vni_release vxlan_backlog vxlan_isolation
                underlay_fault underlay_link bgp_session_loss anycast_drain anycast_fault runbook
                anycast_path program egress_window underlay_isolation)
  add_namespace_test(${name} ${name})
endforeach()
foreach(case leaf silent_endpoint spine ignored_metric known_bug)
  add_namespace_test(floating_multipath_${case} floating_multipath -k ${case})
endforeach()
