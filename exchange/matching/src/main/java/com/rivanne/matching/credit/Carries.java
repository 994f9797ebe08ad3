package com.rivanne.matching.credit;

import static com.rivanne.protocol.FirmExposure.SATURATED;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.TreeMap;

/**
 * The multiples of {@code SATURATED} in sums by firm and side. The owner of a sum keeps the
 * remainder, so a sum of any size is exact. Almost always empty. Not thread-safe.
 */
final class Carries {
  private final TreeMap<Integer, Long> byIndex = new TreeMap<>();

  /** Adds the multiples in {@code sum} to its carry, and returns the remainder. */
  long normalizeSum(int firm, int side, long sum) {
    if (sum >= 0 && sum < SATURATED) {
      return sum;
    }
    setCarry(firm, side, getCarry(firm, side) + Math.floorDiv(sum, SATURATED));
    return Math.floorMod(sum, SATURATED);
  }

  boolean hasCarry(int firm) {
    return !byIndex.isEmpty() && (getCarry(firm, 0) | getCarry(firm, 1)) != 0;
  }

  long getCarry(int firm, int side) {
    return byIndex.isEmpty() ? 0 : byIndex.getOrDefault(2 * firm + side, 0L);
  }

  void setCarry(int firm, int side, long carry) {
    if (carry != 0) {
      byIndex.put(2 * firm + side, carry);
    } else if (!byIndex.isEmpty()) {
      byIndex.remove(2 * firm + side);
    }
  }

  void removeAllCarries() {
    byIndex.clear();
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(byIndex.size());
    byIndex.forEach(
        (index, carry) -> {
          writer.writeVarInt(index);
          writer.writeSignedVarLong(carry);
        });
  }

  void restoreState(ByteReader reader) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      byIndex.put(reader.readVarInt(), reader.readSignedVarLong());
    }
  }
}
