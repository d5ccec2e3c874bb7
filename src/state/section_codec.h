#pragma once

// Delta compression of table sections. Consecutive writes share most of their bytes: address
// prefixes, the protocol, the state, the deadline and the high half of the slot. See
// journal/log-compression.md.
//
// A compressed section is its header, its writes and its deletions. In both arrays, each 16 bytes
// become a mask and the words that differ from those one row earlier (changed_words.h). The first
// row and a remainder below 16 bytes are unchanged. A row is one write, or four deletions.

#include "base/bytes.h"

namespace zinnia {

// `buffer` holds well-formed sections. Returns their compressed form, for which it extends
// `buffer`.
Bytes compress_sections(ByteVector& buffer);

// Replaces the contents of `sections`. Returns false if `input` is malformed.
bool decompress_sections(Bytes input, ByteVector& sections);

}  // namespace zinnia
