#include "tunnel/cipher/plaintext_datagrams.h"

#include "base/udp_segmentation.h"

namespace zinnia {

Bytes PlaintextDatagrams::encrypt_frames() const {
  for (const Frame& frame : frames) {
    const auto header = load<DatagramHeader>(&bytes[frame.begin - frame.begin % datagram_size]);
    encrypt_frame(*frame.key, destination, header, bytes.subspan(frame.begin, frame.size));
  }
  return bytes;
}

DetachedDatagrams::DetachedDatagrams() : bytes_(kMaxBytesPerSend) {}

void DetachedDatagrams::copy_datagrams(const PlaintextDatagrams& source) {
  bytes_.assign(source.bytes.begin(), source.bytes.end());
  frames_.assign(source.frames.begin(), source.frames.end());
  const FrameKey* last_key = nullptr;
  for (const PlaintextDatagrams::Frame& frame : source.frames) {
    if (std::exchange(last_key, frame.key) != frame.key) {
      keys_.push_back(share_frame_key(*frame.key));
    }
  }
  datagrams_ = {source.destination, source.datagram_size, bytes_, frames_};
}

Bytes DetachedDatagrams::encrypt_frames() {
  const Bytes sealed = datagrams_.encrypt_frames();
  keys_.clear();
  return sealed;
}

}  // namespace zinnia
