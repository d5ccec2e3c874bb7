#include "node/frame_dispatcher.h"

namespace zinnia {

FrameDispatcher::FrameDispatcher(SwitchContext& context, const EndpointRegistry& endpoints,
                                 RttProber& rtt_prober, DropCounters& drops)
    : inbox_(context.outbox, context.monitor, *this, drops),
      endpoints_(endpoints),
      rtt_prober_(rtt_prober),
      drops_(drops) {}

SliceCipher* FrameDispatcher::find_cipher(SliceId slice_id) {
  HostedSlice* slice = endpoints_.find_slice(slice_id);
  return slice == nullptr ? rtt_prober_.find_cipher(slice_id) : &slice->get_context().cipher;
}

void FrameDispatcher::handle_section(SliceId slice_id, const SectionOrigin& origin, Bytes messages,
                                     Time now) {
  HostedSlice* slice = endpoints_.find_slice(slice_id);
  if (slice == nullptr) {
    drops_.count_drop(proto::DROP_REASON_TUNNEL_UNKNOWN_KEY);
    return;
  }
  slice->record_input();
  if (inbox_.authorize_section(slice->get_context().cipher, origin) &&
      !slice->handle_messages(messages, origin.sender, now)) {
    drops_.count_drop(proto::DROP_REASON_TUNNEL_MALFORMED);
  }
}

}  // namespace zinnia
