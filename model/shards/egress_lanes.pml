/* Two lanes as receivers. Each shard has its own lane map, whose version its markers carry. */

/* Indexed by get_link(flow, shard). */
bit egress_lanes[4];
byte lane_map_versions[2];
/* By link: one bit for each version whose end marker the lane has not confirmed. */
byte unconfirmed_ends[4];
/* By shard: the bit of the version whose start markers wait for the transfer's source. */
byte awaited_source_ends[2];
/* By shard: the version of its cut-over, until it has told the target that its lanes confirmed. */
byte cut_over_versions[2];
/* Frames that a lane has read and the tenant has not received: they wait for ARP, in the kernel
   or in the underlay. */
Queue ports[2];

inline place_flows_on_egress_lanes() {
  egress_lanes[get_link(1, 0)] = 1;
  if :: egress_lanes[get_link(0, 1)] = 0 :: TRANSFER_COUNT > 0 -> egress_lanes[get_link(0, 1)] = 1 fi
}
#define get_receiver(shard, flow) egress_lanes[get_link(flow, shard)]
#define is_egress_redirected() (awaited_source_ends[get_target(transfer_version)] == 0)

/* N3 */
#define get_version_mask(version) \
  (FAULT_RELEASE_IGNORES_EARLIER_VERSIONS -> get_bit(version) : get_bit((version) + 1) - 1)
#define is_released(shard, version) \
  (((unconfirmed_ends[get_link(0, shard)] | unconfirmed_ends[get_link(1, shard)] | \
     awaited_source_ends[shard]) & get_version_mask(version)) == 0)

inline write_end_marker(marked_lane, marking_shard) {
  IF is_output_open(marked_lane, marking_shard) THEN
    send_output(marked_lane, marking_shard, OUTPUT_END + lane_map_versions[marking_shard]);
    add_bits(unconfirmed_ends[get_link(marked_lane, marking_shard)],
             get_bit(lane_map_versions[marking_shard]))
  END
}
#define write_end_markers(shard) write_end_marker(0, shard); write_end_marker(1, shard)
#define write_start_markers(shard) \
  send_output(0, shard, OUTPUT_START + lane_map_versions[shard]); \
  send_output(1, shard, OUTPUT_START + lane_map_versions[shard])

/* N5 */
inline end_outputs(ending_shard) {
  lane_map_versions[ending_shard]++;
  cut_over_versions[ending_shard] = lane_map_versions[ending_shard];
  write_end_markers(ending_shard)
}

inline report_output_end(shard) {
  cut_over_versions[shard] = 0;
  push_record(transfer_links[shard], OUTPUT_END)
}

inline start_outputs(starting_shard) {
  lane_map_versions[starting_shard]++;
  awaited_source_ends[starting_shard] = get_bit(lane_map_versions[starting_shard]);
  write_start_markers(starting_shard)
}

inline handle_source_output_end(target_shard) { awaited_source_ends[target_shard] = 0 }

/* N1. The lanes exchange their flows. */
inline change_lane_map(shard) {
  printf("shard %d changes its lane map\n", shard);
  lane_changes_left--;
  lane_map_versions[shard]++;
  get_receiver(shard, 0) = 1 - get_receiver(shard, 0);
  get_receiver(shard, 1) = 1 - get_receiver(shard, 1);
  if
  :: FAULT_NO_LANE_MARKERS -> skip
  :: FAULT_START_MARKERS_FIRST -> write_start_markers(shard); write_end_markers(shard)
  :: else -> write_end_markers(shard); write_start_markers(shard)
  fi
}

/* N2. A lane's own wait for the other shard's end marker is all that a single receiver needs. */
#define has_local_end(lane, shard) \
  (awaited_source_ends[shard] != 0 && unconfirmed_ends[get_link(lane, 1 - shard)] == 0)
#define can_read_head(lane, shard, head) \
  (get_type(head) == PACKET || \
   (get_type(head) == OUTPUT_END && (ports[lane].length == 0 || FAULT_CONFIRM_BEFORE_SENDING)) || \
   (get_type(head) == OUTPUT_START && (is_released(shard, get_version(head)) || \
                                       (FAULT_WAIT_INSIDE_LANE && has_local_end(lane, shard)))))

inline read_output(lane, shard) {
  pop_record(output_links[get_link(lane, shard)]);
  if
  :: get_type(record) == PACKET ->
     printf("lane %d writes packet %d of shard %d\n", lane, get_sequence(record), shard);
     push_record(ports[lane], record)
  :: get_type(record) == OUTPUT_END ->
     remove_bits(unconfirmed_ends[get_link(lane, shard)], get_bit(get_version(record)))
  :: else -> skip
  fi
}

/* N4. The lease has expired, so what the lane wrote under it has arrived. */
#define can_evict_egress(lane, shard) \
  (egress_resets_left > 0 && is_output_open(0, shard) && is_output_open(1, shard) && \
   (ports[lane].length == 0 || FAULT_EVICT_DURING_LEASE))

inline evict_egress(lane, shard) {
  printf("shard %d evicts egress lane %d\n", shard, lane);
  egress_resets_left--;
  IF !FAULT_EXPIRY_ENDS_WAIT THEN
    add_bits(closed_outputs, get_bit(get_link(lane, shard)));
    discard_records(output_links[get_link(lane, shard)])
  END;
  IF !FAULT_EVICTION_KEEPS_WAIT THEN unconfirmed_ends[get_link(lane, shard)] = 0 END;
  lane_map_versions[shard]++;
  get_receiver(shard, 0) = 1 - lane;
  get_receiver(shard, 1) = 1 - lane;
  IF !FAULT_EVICT_WITHOUT_START_MARKER THEN write_start_markers(shard) END
}

#define EGRESS_LINK_STEPS(lane, shard) \
  :: STEP(can_read_head(lane, shard, get_head(output_links[get_link(lane, shard)])), \
          read_output(lane, shard)) \
  :: STEP(can_evict_egress(lane, shard), evict_egress(lane, shard)) \
  :: STEP(!is_output_open(lane, shard), \
          printf("shard %d readmits egress lane %d\n", shard, lane); \
          remove_bits(closed_outputs, get_bit(get_link(lane, shard))))

#define EGRESS_SHARD_STEPS(shard) \
  EGRESS_LINK_STEPS(0, shard) EGRESS_LINK_STEPS(1, shard) \
  :: STEP(lane_changes_left > 0 && is_output_open(0, shard) && is_output_open(1, shard), \
          change_lane_map(shard)) \
  :: STEP(cut_over_versions[shard] != 0 && is_released(shard, cut_over_versions[shard]), \
          report_output_end(shard))

#define PORT_STEP(lane) :: STEP(ports[lane].length > 0, pop_record(ports[lane]); deliver_packet())

#define EGRESS_STEPS EGRESS_SHARD_STEPS(0) EGRESS_SHARD_STEPS(1) PORT_STEP(0) PORT_STEP(1)
