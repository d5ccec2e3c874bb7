/* The shards: a meter entry in bucket 0, and the transfer of that bucket. */

/* Each shard's packet count of the entry. Zero means that it has no entry. */
byte entries[2];
/* What an unsharded meter would hold. */
byte expected_entry;
bool has_scanned;
/* By shard, as the receiver of hairpin links: the versions of the last output markers read. */
byte hairpin_end_versions[2];
byte hairpin_start_versions[2];

#define is_copying(shard) \
  (shard == get_source(transfer_version) && shard_maps[shard] < transfer_version)
#define is_forwarding(shard) (shard_maps[shard] > 0 && shard == get_source(shard_maps[shard]))
#define has_sender_ended(sender) \
  (sender >= SENDER_COUNT || \
   forwarded_ends[get_link(sender % SENDER_COUNT, get_target(transfer_version))] == transfer_version)
#ifdef HAS_HAIRPIN
#define is_hairpin_redirected() \
  (hairpin_start_versions[0] == transfer_version && hairpin_start_versions[1] == transfer_version)
#else
#define is_hairpin_redirected() true
#endif
#define is_target_active() (shard_maps[get_target(transfer_version)] == transfer_version)
#define is_transfer_finished() \
  (is_target_active() && has_sender_ended(0) && has_sender_ended(1) && has_sender_ended(2) && \
   is_egress_redirected() && is_hairpin_redirected())

/* T4 */
inline redirect_sender(redirected_sender, version) {
  send_input(redirected_sender, get_source(version), INPUT_END + version);
  IF !FAULT_NO_INPUT_MARKERS THEN
    send_input(redirected_sender, get_target(version), INPUT_START + version)
  END
}

inline forward_end(ended_sender, source_shard, ended_version) {
  push_record(transfer_links[source_shard], INPUT_END + 8 * ended_sender + ended_version)
}

/* T7 */
inline forward_reset(reset_sender, resetting_shard) {
  IF has_bit(closed_inputs, get_link(reset_sender, resetting_shard)) &&
      is_forwarding(resetting_shard) && !FAULT_RESET_IS_NO_END_MARKER THEN
    forward_end(reset_sender, resetting_shard, shard_maps[resetting_shard])
  END
}

/* T6 */
inline mark_hairpin_links(sending_shard, marker) {
#ifdef HAS_HAIRPIN
  IF !FAULT_HAIRPIN_OUTPUT_END_FIRST || marker != OUTPUT_END THEN
    redirect_sender(get_hairpin_sender(sending_shard), transfer_version)
  END;
  send_input(get_hairpin_sender(sending_shard), 0, marker + transfer_version);
  send_input(get_hairpin_sender(sending_shard), 1, marker + transfer_version);
  IF FAULT_HAIRPIN_OUTPUT_END_FIRST && marker == OUTPUT_END THEN
    redirect_sender(get_hairpin_sender(sending_shard), transfer_version)
  END
#else
  skip
#endif
}

inline process_packet(owner) {
  printf("shard %d processes packet %d\n", owner, get_sequence(record));
  IF get_bucket(record) == 0 THEN
    check_property(is_state_exact, entries[owner] == expected_entry);
    entries[owner]++;
    expected_entry++;
    /* T1 */
    IF is_copying(owner) && !FAULT_COPY_OMITS_CHANGES THEN
      push_record(transfer_links[owner], ENTRY + entries[owner])
    END
  END;
  if
#ifdef HAS_HAIRPIN
  :: (record & HAIRPINNED) == 0 ->
     send_input(get_hairpin_sender(owner), get_owner(outside_bucket, shard_maps[owner]),
                record + HAIRPINNED)
#endif
  :: else -> send_output(get_receiver(owner, get_flow(record)), owner, record)
  fi
}

/* T3 */
inline handle_packet(handling_shard) {
  if
  :: get_owner(get_bucket(record), shard_maps[handling_shard]) == handling_shard ->
     process_packet(handling_shard)
  :: else ->
     printf("shard %d does not own packet %d\n", handling_shard, get_sequence(record));
     IF is_forwarding(handling_shard) && !FAULT_NO_FORWARDING THEN
       push_record(transfer_links[handling_shard], record)
     END
  fi
}

inline expire_entry(shard) {
  printf("shard %d expires its entry\n", shard);
  expiries_left--;
  entries[shard] = 0;
  IF get_owner(0, shard_maps[shard]) == shard THEN expected_entry = 0 END;
  IF is_copying(shard) && !FAULT_COPY_OMITS_DELETIONS THEN
    push_record(transfer_links[shard], ENTRY)
  END
}

inline scan_entries(shard) {
  printf("shard %d scans its entries\n", shard);
  has_scanned = true;
  IF entries[shard] != 0 THEN push_record(transfer_links[shard], ENTRY + entries[shard]) END
}

/* The controller starts the same transfer again. */
inline abort_transfer(shard) {
  printf("shard %d refuses transfer %d\n", shard, transfer_version);
  aborts_left--;
  has_scanned = false;
  transfer_version--;
  IF !FAULT_ABORT_KEEPS_COPY THEN push_record(transfer_links[shard], ENTRY) END
}

/* T2. With the fault, the source's primary fails and its successor lacks the record. */
inline cut_over(shard) {
  printf("shard %d cuts over to map %d\n", shard, transfer_version);
  has_scanned = false;
  push_record(transfer_links[shard], TRANSFER_END + transfer_version);
  IF !FAULT_TRANSFER_END_BEFORE_COMMIT THEN
    shard_maps[shard] = transfer_version;
    IF !FAULT_SOURCE_KEEPS_ENTRIES THEN entries[shard] = 0 END;
    end_outputs(shard);
    mark_hairpin_links(shard, OUTPUT_END);
    forward_reset(0, shard);
    forward_reset(1, shard)
  END
}

/* The target always reads this link, so no cycle of waits contains it. */
inline read_transfer_link(shard) {
  pop_record(transfer_links[1 - shard]);
  if
  :: get_type(record) == PACKET -> handle_packet(shard)
  :: get_type(record) == ENTRY -> entries[shard] = record - ENTRY
  :: get_type(record) == INPUT_END ->
     raise_to(forwarded_ends[get_link(get_sender(record), shard)], get_version(record))
  :: get_type(record) == OUTPUT_END -> handle_source_output_end(shard)
  :: get_type(record) == TRANSFER_END ->
     printf("shard %d activates map %d\n", shard, get_version(record));
     shard_maps[shard] = get_version(record);
     start_outputs(shard);
     mark_hairpin_links(shard, OUTPUT_START)
  fi
}

#define can_read_input_head(sender, shard, head) \
  (head != 0 && \
   (get_type(head) != INPUT_START || forwarded_ends[get_link(sender, shard)] >= get_version(head)) && \
   (get_type(head) != OUTPUT_START || hairpin_end_versions[shard] >= get_version(head)))

/* By link: how many of its records precede the lane's receipt of a claim. */
byte claim_cursors[2 * SENDER_COUNT];

inline read_input(sender, shard) {
  pop_record(input_links[get_link(sender, shard)]);
  IF claim_cursors[get_link(sender, shard)] > 0 THEN claim_cursors[get_link(sender, shard)]-- END;
  if
  :: get_type(record) == PACKET -> handle_packet(shard)
  :: get_type(record) == INPUT_END -> forward_end(sender, shard, get_version(record))
  :: get_type(record) == OUTPUT_END -> hairpin_end_versions[shard] = get_version(record)
  :: get_type(record) == OUTPUT_START -> hairpin_start_versions[shard] = get_version(record)
  :: else -> skip
  fi
}

#define INPUT_STEP(sender, shard) \
  :: STEP(can_read_input_head(sender, shard, get_head(input_links[get_link(sender, shard)])), \
          read_input(sender, shard))
#if SENDER_COUNT == 3
#define INPUT_STEPS(shard) INPUT_STEP(0, shard) INPUT_STEP(1, shard) INPUT_STEP(2, shard)
#elif SENDER_COUNT == 2
#define INPUT_STEPS(shard) INPUT_STEP(0, shard) INPUT_STEP(1, shard)
#else
#define INPUT_STEPS(shard) INPUT_STEP(0, shard)
#endif

#define SHARD_STEPS(shard) \
  INPUT_STEPS(shard) \
  :: STEP(transfer_links[1 - shard].length > 0, read_transfer_link(shard)) \
  :: STEP(expiries_left > 0 && entries[shard] != 0 && \
              (get_owner(0, shard_maps[shard]) == shard || FAULT_TARGET_EXPIRES_COPY), \
          expire_entry(shard))

#define SOURCE_STEPS(shard) \
  :: STEP(is_copying(shard) && !has_scanned, scan_entries(shard)) \
  :: STEP(is_copying(shard) && has_scanned, cut_over(shard)) \
  :: STEP(is_copying(shard) && aborts_left > 0, abort_transfer(shard))

/* T9 */
#define TRANSFER_STEPS \
  SHARD_STEPS(0) SHARD_STEPS(1) SOURCE_STEPS(0) SOURCE_STEPS(1) \
  :: STEP(transfer_version < TRANSFER_COUNT && \
              (is_transfer_finished() || (FAULT_OVERLAP_TRANSFERS && is_target_active())), \
          transfer_version++)
