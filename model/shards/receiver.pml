/* One receiver of both shards: a vswitch, or a fixed gateway that may restart. */

byte receiver_end_version;
byte receiver_start_version;

inline place_flows_on_egress_lanes() { skip }
#define get_receiver(shard, flow) 0
#define is_egress_redirected() (receiver_start_version == transfer_version)

inline end_outputs(ending_shard) {
  send_output(0, ending_shard, OUTPUT_END + transfer_version)
}

inline start_outputs(starting_shard) {
  send_output(0, starting_shard, OUTPUT_START + transfer_version)
}

/* Only shards with lanes send this record to each other. */
inline handle_source_output_end(target_shard) { assert(false) }

/* T5 */
#define can_read_output(shard) \
  (output_links[shard].length > 0 && \
   (get_type(get_head(output_links[shard])) != OUTPUT_START || FAULT_NO_OUTPUT_MARKERS || \
    receiver_end_version >= get_version(get_head(output_links[shard]))))

inline read_output(shard) {
  pop_record(output_links[shard]);
  if
  :: get_type(record) == PACKET -> deliver_packet()
  :: get_type(record) == OUTPUT_END -> raise_to(receiver_end_version, get_version(record))
  :: get_type(record) == OUTPUT_START -> raise_to(receiver_start_version, get_version(record))
  fi
}

inline restart_receiver() {
  printf("the receiver restarts\n");
  egress_resets_left--;
  closed_outputs = 3;
  receiver_end_version = 0;
  discard_records(output_links[0]);
  discard_records(output_links[1])
}

/* T8 */
inline reopen_output(shard) {
  remove_bits(closed_outputs, get_bit(shard));
  IF shard_maps[shard] == transfer_version && !is_egress_redirected() &&
      !FAULT_RESET_FORGETS_OUTPUT_MARKER THEN
    if
    :: shard == get_source(transfer_version) -> end_outputs(shard)
    :: else -> start_outputs(shard)
    fi
  END
}

#define RECEIVER_STEPS(shard) \
  :: STEP(can_read_output(shard), read_output(shard)) \
  :: STEP(has_bit(closed_outputs, shard), reopen_output(shard))

#define EGRESS_STEPS \
  RECEIVER_STEPS(0) RECEIVER_STEPS(1) \
  :: STEP(egress_resets_left > 0, restart_receiver())
