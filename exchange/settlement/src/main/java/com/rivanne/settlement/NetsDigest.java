package com.rivanne.settlement;

import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.codec.BitMixer;

/**
 * A checksum of cash and position changes: their sum modulo 2^64, each multiplied by a pseudorandom
 * odd weight of its firm and asset.
 *
 * <p>The checksum is linear, so netting does not change it. The digests that shards compute from
 * single fills must therefore add up to the digest of the epoch's rows, which checks every step in
 * between. It detects faults, not forgery.
 */
final class NetsDigest {
  private static final long FIRM_SEED = 0x9E3779B97F4A7C15L;
  private static final long ASSET_SEED = 0xD1B54A32D192ED03L;
  private static final long CASH_WEIGHT = getAssetWeight(NetsReader.CASH);

  private NetsDigest() {}

  static long digestFill(int instrumentId, int buyFirm, int sellFirm, long quantity, long cash) {
    return (getFirmWeight(buyFirm) - getFirmWeight(sellFirm))
        * (getAssetWeight(instrumentId) * quantity - CASH_WEIGHT * cash);
  }

  /** The digest of a firm's rows is the sum of these values, times the firm's weight. */
  static long weighChange(int asset, long changeLow) {
    return getAssetWeight(asset) * changeLow;
  }

  static long getFirmWeight(int firm) {
    return BitMixer.mixBits(FIRM_SEED + firm) | 1;
  }

  private static long getAssetWeight(int asset) {
    return BitMixer.mixBits(ASSET_SEED + asset) | 1;
  }
}
