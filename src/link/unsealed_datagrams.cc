#include "link/unsealed_datagrams.h"

#include "base/udp_segmentation.h"

namespace zinnia {

Bytes UnsealedDatagrams::seal_frames() const {
  for (const Frame& frame : frames) {
    seal_frame(*frame.key, destination, header, frame.nonce,
               bytes.subspan(frame.begin, frame.size));
  }
  return bytes;
}

DetachedDatagrams::DetachedDatagrams() : bytes_(kMaxBytesPerSend) {}

void DetachedDatagrams::copy_datagrams(const UnsealedDatagrams& source) {
  bytes_.assign(source.bytes.begin(), source.bytes.end());
  frames_.assign(source.frames.begin(), source.frames.end());
  const SendKey* last_key = nullptr;
  for (const UnsealedDatagrams::Frame& frame : source.frames) {
    if (std::exchange(last_key, frame.key) != frame.key) {
      keys_.push_back(share_send_key(*frame.key));
    }
  }
  datagrams_ = {source.destination, source.header, source.datagram_size, bytes_, frames_};
}

Bytes DetachedDatagrams::seal_frames() {
  const Bytes sealed = datagrams_.seal_frames();
  keys_.clear();
  return sealed;
}

}  // namespace zinnia
