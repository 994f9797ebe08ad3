package com.rivanne.cluster.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.Side;

/**
 * Encodes or decodes the rows of one {@link FillsPage}. A row's fill number, epoch and time are
 * relative to the row before it. Not thread-safe.
 */
public final class FillCodec {
  // Precedes the price of an auction's fill. No price has this value.
  private static final long NO_AGGRESSOR = 0;
  // Precedes a Bust. The row of a trade starts with the rise of the fill number.
  private static final long BUST_MARKER = 0;
  // Follows that marker before a SplitTransfer. A Bust starts with its report sequence.
  private static final int TRANSFER_MARKER = 0;

  private final boolean includeClientOrderIds;
  private final ClientOrderId clientOrderId = new ClientOrderId();
  private long fillNumber;
  private long epoch;
  private long timeUs;

  public FillCodec(boolean includeClientOrderIds) {
    this.includeClientOrderIds = includeClientOrderIds;
  }

  public void writeFill(ByteWriter rows, Fill fill) {
    Bust bust = fill.getBust();
    if (bust != null) {
      rows.writeVarLong(BUST_MARKER);
      bust.writeTo(rows);
      return;
    }
    SplitTransfer transfer = fill.getTransfer();
    if (transfer != null) {
      rows.writeVarLong(BUST_MARKER);
      rows.writeByte(TRANSFER_MARKER);
      transfer.writeTo(rows);
      return;
    }
    rows.writeVarLong(fill.getFillNumber() - fillNumber);
    Side aggressorSide = fill.getAggressorSide();
    rows.writeVarLong(((fill.getEpoch() - epoch) << 1) | (aggressorSide == Side.SELL ? 1 : 0));
    fillNumber = fill.getFillNumber();
    epoch = fill.getEpoch();
    rows.writeVarLong(fill.getTimeUs() - timeUs);
    timeUs = fill.getTimeUs();
    rows.writeVarInt(fill.getInstrumentId());
    rows.writeVarLong(fill.getFillSequence());
    if (aggressorSide == null) {
      rows.writeVarLong(NO_AGGRESSOR);
    }
    rows.writeVarLong(fill.getPrice());
    rows.writeVarLong(fill.getQuantity());
    writeParty(rows, fill, Side.BUY);
    writeParty(rows, fill, Side.SELL);
  }

  public void readFill(ByteReader rows, Fill fill) {
    long numberChange = rows.readVarLong();
    if (numberChange == BUST_MARKER) {
      readAdjustment(rows, fill);
      return;
    }
    fillNumber += numberChange;
    long epochDeltaAndSide = rows.readVarLong();
    epoch += epochDeltaAndSide >> 1;
    timeUs += rows.readVarLong();
    fill.setTimeUs(timeUs);
    fill.setPosition(fillNumber, epoch, rows.readVarInt(), rows.readVarLong());
    long price = rows.readVarLong();
    if (price == NO_AGGRESSOR) {
      fill.setTrade(rows.readVarLong(), rows.readVarLong(), null);
    } else {
      fill.setTrade(price, rows.readVarLong(), Side.fromCode((int) (epochDeltaAndSide & 1)));
    }
    readParty(rows, fill, Side.BUY);
    readParty(rows, fill, Side.SELL);
  }

  private static void readAdjustment(ByteReader rows, Fill fill) {
    int offset = rows.getPosition();
    if (rows.readByte() == TRANSFER_MARKER) {
      fill.setTransfer(SplitTransfer.readFrom(rows));
    } else {
      rows.setPosition(offset);
      fill.setBust(Bust.readFrom(rows));
    }
  }

  private void writeParty(ByteWriter rows, Fill fill, Side side) {
    rows.writeVarInt(fill.getFirm(side));
    if (includeClientOrderIds) {
      fill.getClientOrderId(side).writeTo(rows);
    }
  }

  private void readParty(ByteReader rows, Fill fill, Side side) {
    int firm = rows.readVarInt();
    fill.setParty(side, firm, includeClientOrderIds ? clientOrderId.readFrom(rows) : clientOrderId);
  }
}
