/* Links, the shards' maps, and the tenant's view. */

/* Flow N is in bucket N. Transfer v moves bucket 0 to shard v % 2, and bucket 1 never moves. */
#define get_target(version) ((version) % 2)
#define get_source(version) (1 - (version) % 2)
#define get_owner(bucket, version) ((bucket) == 0 -> get_target(version) : FIXED_BUCKET_OWNER)

/* A record has a type in its upper three bits. Zero is no record. */
#define PACKET 32
#define INPUT_END 64
#define INPUT_START 96
#define OUTPUT_END 128
#define OUTPUT_START 160
#define ENTRY 192
#define TRANSFER_END 224
#define get_type(record) ((record) & 224)
/* A marker has a version, and a forwarded one also its sender. */
#define get_version(record) ((record) & 7)
#define get_sender(record) (((record) >> 3) & 3)
/* A packet has a sequence number from 1, a flow, and a flag for its second pass through a NAT. */
#define get_sequence(record) ((record) & 7)
#define get_flow(record) (((record) >> 3) & 1)
#define HAIRPINNED 16
#define get_bucket(record) ((record) & HAIRPINNED -> outside_bucket : get_flow(record))

#define QUEUE_CAPACITY 10
typedef Queue {
  byte records[QUEUE_CAPACITY];
  byte length
}
#define get_head(queue) queue.records[0]

/* Senders 0 and 1 are the ingress lanes, or sender 0 is a vswitch or a fixed gateway. With
   hairpinning, the shards are senders 1 and 2 of their own input. */
#if defined(HAS_HAIRPIN)
#define SENDER_COUNT 3
#elif defined(HAS_INGRESS_LANES)
#define SENDER_COUNT 2
#else
#define SENDER_COUNT 1
#endif
#define get_hairpin_sender(shard) (1 + (shard))
/* The index of the link between a sender or a receiver and a shard. */
#define get_link(peer, shard) (2 * (peer) + (shard))

Queue input_links[2 * SENDER_COUNT];
Queue output_links[4];
/* Indexed by the sending shard. */
Queue transfer_links[2];
/* One bit for each link that has been reset, and is not open again. */
byte closed_inputs;
byte closed_outputs;

byte shard_maps[2];
bit outside_bucket;
/* The last transfer that the controller has started. */
byte transfer_version;
/* By link: the last transfer whose end marker of that sender has reached that shard. */
byte forwarded_ends[2 * SENDER_COUNT];

byte aborts_left = MAX_ABORTS;
byte expiries_left = MAX_EXPIRIES;
byte route_changes_left = MAX_ROUTE_CHANGES;
byte lane_changes_left = MAX_LANE_CHANGES;
byte ingress_resets_left = MAX_INGRESS_RESETS;
byte egress_resets_left = MAX_EGRESS_RESETS;

byte sent_count;
/* Delivered, or lost with a gateway. */
byte finished_count;
byte delivered_sequences[2];

hidden byte record;
hidden byte record_index;
hidden byte link_index;
hidden byte is_queue_bounded;
hidden byte is_flow_in_order;
hidden byte is_state_exact;
hidden byte is_only_owner;
hidden byte can_continue_forwarding;

inline finish_step() {
  check_property(is_only_owner,
                 get_owner(0, shard_maps[0]) != 0 || get_owner(0, shard_maps[1]) != 1)
}

inline push_record(queue, value) {
  check_property(is_queue_bounded, queue.length < QUEUE_CAPACITY);
  queue.records[queue.length] = value;
  queue.length++
}

/* Moves the first record to `record`. */
inline pop_record(queue) {
  record = get_head(queue);
  queue.length--;
  record_index = 0;
  do
  :: record_index < queue.length ->
     queue.records[record_index] = queue.records[record_index + 1];
     record_index++
  :: else -> break
  od;
  queue.records[queue.length] = 0
}

/* Only the reset of a gateway's link does this. Any other loss violates can_continue_forwarding. */
inline discard_records(discarded_queue) {
  do
  :: discarded_queue.length > 0 ->
     pop_record(discarded_queue);
     finished_count = finished_count + (get_type(record) == PACKET)
  :: else -> break
  od;
  skip
}

inline deliver_packet() {
  printf("the tenant receives packet %d\n", get_sequence(record));
  check_property(is_flow_in_order, get_sequence(record) > delivered_sequences[get_flow(record)]);
  delivered_sequences[get_flow(record)] = get_sequence(record);
  finished_count++
}

inline send_record(link, is_closed, sent_value) {
  if
  :: is_closed -> finished_count = finished_count + (get_type(sent_value) == PACKET)
  :: else -> push_record(link, sent_value)
  fi
}
#define is_input_open(sender, shard) (!has_bit(closed_inputs, get_link(sender, shard)))
#define is_output_open(receiver, shard) (!has_bit(closed_outputs, get_link(receiver, shard)))
/* Spin crashes on long arguments of an inline, so the link's index goes through a variable. */
#define send_input(sender, shard, value) \
  link_index = get_link(sender, shard); \
  send_record(input_links[link_index], has_bit(closed_inputs, link_index), value)
#define send_output(receiver, shard, value) \
  link_index = get_link(receiver, shard); \
  send_record(output_links[link_index], has_bit(closed_outputs, link_index), value)
