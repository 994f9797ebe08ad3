package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.ClosingPriceSource;
import com.rivanne.protocol.Prices;
import org.jspecify.annotations.Nullable;

/** Writes and reads a closing price that may be absent. */
public final class ClosingPriceCodec {
  private ClosingPriceCodec() {}

  public static @Nullable ClosingPrice readNullable(ByteReader reader) {
    long price = reader.readVarLong();
    return price == Prices.NONE
        ? null
        : new ClosingPrice(price, reader.readEnum(ClosingPriceSource.values()));
  }

  public static void writeNullable(ByteWriter writer, @Nullable ClosingPrice close) {
    writer.writeVarLong(close == null ? Prices.NONE : close.price());
    if (close != null) {
      writer.writeByte(close.source().getCode());
    }
  }
}
