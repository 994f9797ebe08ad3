package com.rivanne.protocol.wire;

import com.rivanne.protocol.ExtensionCodec;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.sbe.MessageHeaderEncoder;

/** Bit positions in the {@code attributes} fields of the schema. */
final class WireBits {
  static final int REQUEST_REQUIRES_PREDECESSOR = 1 << 7;

  // In the options of a request, above those of OrderRequest.
  static final int REQUEST_DAY_SOURCE_SHIFT = 6;
  static final int REQUEST_OPTIONS_MASK = (1 << REQUEST_DAY_SOURCE_SHIFT) - 1;

  static final int SUBSCRIBE_ACCEPTS_PACKED = 1 << 7;

  private WireBits() {}

  static int packAttributes(OrderRequest request, boolean requiresPredecessor) {
    return request.getAttributes() | (requiresPredecessor ? REQUEST_REQUIRES_PREDECESSOR : 0);
  }

  static int packOptions(OrderRequest request) {
    return ExtensionCodec.getFlaggedOptions(request)
        | (request.getDaySource().getCode() << REQUEST_DAY_SOURCE_SHIFT);
  }

  /** Returns the header of a message without a block, as a little-endian word. */
  static long packEmptyHeader(int templateId) {
    return ((long) templateId << Short.SIZE)
        | ((long) MessageHeaderEncoder.SCHEMA_ID << (2 * Short.SIZE))
        | ((long) MessageHeaderEncoder.SCHEMA_VERSION << (3 * Short.SIZE));
  }
}
