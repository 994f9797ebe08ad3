package com.rivanne.matching.book;

import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TradingState;
import org.jspecify.annotations.Nullable;

/** Receives the public events of one book, in order. It must not call the book. */
public interface BookObserver {
  /** Change number {@code sequence} has left {@code quantity}, possibly 0, at {@code price}. */
  void onLevelChange(long sequence, Side side, long price, long quantity);

  /** Precedes the change of the level that the trade took from. An auction has no aggressor. */
  void onTrade(long fillSequence, @Nullable Side aggressorSide, long price, long quantity);

  /** The phase or the price band has changed after level change number {@code sequence}. */
  void onStateChange(long sequence, TradingState state);

  /** The day's opening auction had {@code price}, or a new day has none yet. */
  void onOpeningPrice(long sequence, long price);

  /** {@code close} is null if a bust has left the instrument without a closing price. */
  void onClosingPrice(long sequence, @Nullable ClosingPrice close);

  /** The earlier trade with these terms is reversed. */
  void onBust(long fillSequence, long price, long quantity);
}
