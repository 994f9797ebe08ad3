package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Each firm's highest numeric and highest text ID on a shard. A higher ID is new without a lookup.
 * Owned by the shard's event loop.
 */
final class HighestIds {
  // Bounds the array. The IDs of a higher firm are always looked up.
  private static final int FIRM_LIMIT = 1 << 20;

  private final Int2ObjectHashMap<ClientOrderId> textByFirm = new Int2ObjectHashMap<>();
  private long[] numberByFirm = new long[0];

  /** Reads the highest ID of {@code firm} into the CPU cache, and returns an arbitrary value. */
  long preloadFirm(int firm) {
    return firm < numberByFirm.length ? numberByFirm[firm] : 0;
  }

  boolean isAboveHighest(int firm, ClientOrderId id) {
    if (firm >= FIRM_LIMIT) {
      return false;
    }
    if (id.isNumber()) {
      return firm >= numberByFirm.length || id.getNumber() > numberByFirm[firm];
    }
    ClientOrderId highest = textByFirm.get(firm);
    return highest == null || id.compareTo(highest) > 0;
  }

  void addId(int firm, ClientOrderId id) {
    if (!isAboveHighest(firm, id)) {
      return;
    }
    if (id.isNumber()) {
      if (firm >= numberByFirm.length) {
        numberByFirm = Arrays.copyOf(numberByFirm, firm + 1 + firm / 8);
      }
      numberByFirm[firm] = id.getNumber();
    } else {
      textByFirm.computeIfAbsent(firm, (int _) -> new ClientOrderId()).copyFrom(id);
    }
  }

  /** Copies the IDs, and returns their encoder for any thread. */
  Consumer<ByteWriter> captureState() {
    long[] numbers = numberByFirm.clone();
    List<FirmId> texts = new ArrayList<>(textByFirm.size());
    textByFirm.forEachInt(
        (firm, id) -> texts.add(new FirmId(firm, new ClientOrderId().copyFrom(id))));
    return state -> {
      List<FirmId> ids =
          Stream.concat(
                  IntStream.range(0, numbers.length)
                      .filter(firm -> numbers[firm] != 0)
                      .mapToObj(firm -> new FirmId(firm, ClientOrderId.of(numbers[firm]))),
                  texts.stream().sorted(Comparator.comparingInt(FirmId::firm)))
              .toList();
      state.writeVarInt(ids.size());
      for (FirmId entry : ids) {
        state.writeVarInt(entry.firm());
        entry.id().writeTo(state);
      }
    };
  }

  void restoreState(ByteReader state) {
    ClientOrderId id = new ClientOrderId();
    for (int remaining = state.readCount(); remaining > 0; remaining--) {
      addId(state.readVarInt(), id.readFrom(state));
    }
  }

  private record FirmId(int firm, ClientOrderId id) {}
}
