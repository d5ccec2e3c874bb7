/* The tenant, and one sender or two ingress lanes with their claims. */

/* By flow: the lane that ECMP chooses. */
bit routes[2];
byte sender_maps[2];
/* These are indexed by get_link(lane, flow). A socket also holds the frames that await a claim. */
Queue sockets[4];
bool owns_port[4];
/* One bit for each shard whose answer the lane's claim lacks. */
byte missing_answers[4];
mtype = { NO_CLAIM, CLAIM_SENT, CLAIM_RECEIVED };
mtype claim_stages[4] = NO_CLAIM;

inline place_flows_on_ingress_lanes() {
#ifdef HAS_INGRESS_LANES
  routes[1] = 1;
#endif
  owns_port[get_link(routes[0], 0)] = true;
  owns_port[get_link(routes[1], 1)] = true
}

inline steer_packet(steering_lane, steered_flow) {
  pop_record(sockets[get_link(steering_lane, steered_flow)]);
  printf("sender %d steers packet %d by map %d\n", steering_lane, get_sequence(record),
         sender_maps[steering_lane]);
  send_input(steering_lane, get_owner(steered_flow, sender_maps[steering_lane]), record)
}

inline send_packet(flow) {
  sent_count++;
  printf("the tenant sends packet %d of flow %d to sender %d\n", sent_count, flow, routes[flow]);
  push_record(sockets[get_link(routes[flow], flow)], PACKET + 8 * flow + sent_count);
#ifndef HAS_INGRESS_LANES
  steer_packet(0, flow)
#endif
}

inline adopt_next_map(adopting_sender) {
  sender_maps[adopting_sender]++;
  printf("sender %d adopts map %d\n", adopting_sender, sender_maps[adopting_sender]);
  redirect_sender(adopting_sender, sender_maps[adopting_sender])
}

/* An eviction, or the shard learns that its only sender has restarted. */
inline reset_input(sender, shard) {
  printf("shard %d resets the link of sender %d\n", shard, sender);
  ingress_resets_left--;
  add_bits(closed_inputs, get_bit(get_link(sender, shard)));
  discard_records(input_links[get_link(sender, shard)]);
  claim_cursors[get_link(sender, shard)] = 0;
  forward_reset(sender, shard)
}

/* N8 */
inline forget_flow(readmitted_lane, admitting_shard, stale_flow) {
  IF !FAULT_READMISSION_KEEPS_PORTS THEN
    owns_port[get_link(readmitted_lane, stale_flow)] = false
  END;
  IF !FAULT_READMISSION_DROPS_FOR_ONE_SHARD ||
      get_owner(stale_flow, sender_maps[readmitted_lane]) == admitting_shard THEN
    discard_records(sockets[get_link(readmitted_lane, stale_flow)])
  END
}

/* T8 */
inline reopen_input(sender, shard) {
  printf("shard %d reopens the link of sender %d\n", shard, sender);
  remove_bits(closed_inputs, get_bit(get_link(sender, shard)));
  IF shard == get_target(sender_maps[sender]) && !FAULT_RESET_FORGETS_START_MARKER THEN
    send_input(sender, shard, INPUT_START + sender_maps[sender])
  END;
#ifdef HAS_INGRESS_LANES
  forget_flow(sender, shard, 0);
  forget_flow(sender, shard, 1)
#endif
}

/* N7. The other lane receives the claim of `lane`. */
inline receive_claim(lane, flow) {
  printf("lane %d receives the claim of flow %d\n", 1 - lane, flow);
  do
  :: owns_port[get_link(1 - lane, flow)] && sockets[get_link(1 - lane, flow)].length > 0 &&
         !FAULT_ANSWER_WITH_FRAMES_IN_SOCKET ->
     steer_packet(1 - lane, flow)
  :: FAULT_EXCHANGE_MAPS_ONLY && sender_maps[0] < sender_maps[1] -> adopt_next_map(0)
  :: FAULT_EXCHANGE_MAPS_ONLY && sender_maps[1] < sender_maps[0] -> adopt_next_map(1)
  :: else -> break
  od;
  owns_port[get_link(1 - lane, flow)] = FAULT_ANSWER_KEEPS_PORT;
  claim_stages[get_link(lane, flow)] = CLAIM_RECEIVED;
  claim_cursors[get_link(1 - lane, 0)] = input_links[get_link(1 - lane, 0)].length;
  claim_cursors[get_link(1 - lane, 1)] = input_links[get_link(1 - lane, 1)].length
}

#define is_packet_at(queue, index) (get_type(queue.records[index]) == PACKET)
#define has_packet_from(queue, first) \
  (is_packet_at(queue, first) || is_packet_at(queue, first + 1) || is_packet_at(queue, first + 2) || \
   is_packet_at(queue, first + 3) || is_packet_at(queue, first + 4))
#define has_packet(queue) (has_packet_from(queue, 0) || has_packet_from(queue, 5))

/* N7 */
#define can_answer_claim(lane, flow, shard) \
  (has_bit(missing_answers[get_link(lane, flow)], shard) && \
   (!is_input_open(1 - lane, shard) || \
    (claim_stages[get_link(lane, flow)] == CLAIM_RECEIVED && \
     (claim_cursors[get_link(1 - lane, shard)] == 0 || FAULT_ANSWER_BEFORE_COMMIT))) && \
   (!has_packet(transfer_links[shard]) || FAULT_EXCHANGE_MAPS_ONLY))

#define ANSWER_STEP(lane, flow, shard) \
  :: STEP(can_answer_claim(lane, flow, shard), \
          remove_bits(missing_answers[get_link(lane, flow)], get_bit(shard)))

/* N6. ECMP moves a flow once per claim. */
#define CLAIM_STEPS(lane, flow) \
  :: STEP(route_changes_left > 0 && flow < FLOW_COUNT && routes[flow] == lane && \
              owns_port[get_link(lane, flow)], \
          route_changes_left--; routes[flow] = 1 - lane) \
  :: STEP(sockets[get_link(lane, flow)].length > 0 && \
              (owns_port[get_link(lane, flow)] || FAULT_FORWARD_WITHOUT_CLAIM), \
          steer_packet(lane, flow)) \
  :: STEP(sockets[get_link(lane, flow)].length > 0 && !owns_port[get_link(lane, flow)] && \
              claim_stages[get_link(lane, flow)] == NO_CLAIM, \
          claim_stages[get_link(lane, flow)] = CLAIM_SENT; \
          missing_answers[get_link(lane, flow)] = 3) \
  :: STEP(claim_stages[get_link(lane, flow)] == CLAIM_SENT, receive_claim(lane, flow)) \
  ANSWER_STEP(lane, flow, 0) ANSWER_STEP(lane, flow, 1) \
  :: STEP(claim_stages[get_link(lane, flow)] != NO_CLAIM && \
              missing_answers[get_link(lane, flow)] == 0, \
          printf("lane %d owns flow %d\n", lane, flow); \
          claim_stages[get_link(lane, flow)] = NO_CLAIM; owns_port[get_link(lane, flow)] = true)

#define INPUT_LINK_STEPS(sender, shard) \
  :: STEP(ingress_resets_left > 0 && is_input_open(sender, shard), reset_input(sender, shard)) \
  :: STEP(!is_input_open(sender, shard) && \
              (sender_maps[sender] >= shard_maps[shard] || FAULT_REOPEN_WITH_OLD_MAP), \
          reopen_input(sender, shard))

#define SENDER_STEPS(sender) \
  INPUT_LINK_STEPS(sender, 0) INPUT_LINK_STEPS(sender, 1) \
  :: STEP(sender_maps[sender] < shard_maps[0] || sender_maps[sender] < shard_maps[1], \
          adopt_next_map(sender))

#ifdef HAS_INGRESS_LANES
#define INGRESS_LANE_STEPS \
  SENDER_STEPS(1) CLAIM_STEPS(0, 0) CLAIM_STEPS(0, 1) CLAIM_STEPS(1, 0) CLAIM_STEPS(1, 1)
#else
#define INGRESS_LANE_STEPS
#endif

#define INGRESS_STEPS \
  :: STEP(sent_count < PACKET_COUNT, send_packet(0)) \
  :: STEP(sent_count < PACKET_COUNT && FLOW_COUNT == 2, send_packet(1)) \
  SENDER_STEPS(0) INGRESS_LANE_STEPS
