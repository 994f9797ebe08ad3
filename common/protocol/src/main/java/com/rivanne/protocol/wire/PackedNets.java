package com.rivanne.protocol.wire;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.sbe.PackedNetsEncoder;

/** The packed encoding of settled changes that fit 64 bits. See rivanne-client-protocol.xml. */
public final class PackedNets {
  /** The start of a message that holds packed nets. */
  public static final long MESSAGE_HEADER = WireBits.packEmptyHeader(PackedNetsEncoder.TEMPLATE_ID);

  private PackedNets() {}

  public static boolean canPack(long changeHigh, long changeLow) {
    return changeHigh == changeLow >> (Long.SIZE - 1);
  }

  public static void writeNet(ByteWriter writer, long epoch, int firm, int asset, long change) {
    writer.writeVarLongPair(epoch, firm);
    writer.writeVarLongPair(asset - NetChange.CASH, (change << 1) ^ (change >> (Long.SIZE - 1)));
  }

  public static NetChange readNet(ByteReader reader, NetChange net) {
    long epoch = reader.readVarLongPair();
    int firm = ByteReader.toInt(reader.getSecondValue());
    int asset = ByteReader.toInt(reader.readVarLongPair()) + NetChange.CASH;
    long change = (reader.getSecondValue() >>> 1) ^ -(reader.getSecondValue() & 1);
    net.setFields(epoch, firm, asset, change >> (Long.SIZE - 1), change);
    return net;
  }
}
