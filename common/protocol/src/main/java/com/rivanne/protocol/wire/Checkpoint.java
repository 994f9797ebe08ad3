package com.rivanne.protocol.wire;

/**
 * The stored value after a {@link SwapCheckpoint}, whether or not that changed it.
 *
 * @param version the number of successful swaps; 0, with an empty value, for an unused name
 * @param limitReached whether the name is unused and no further name may be stored
 */
public record Checkpoint(String name, long version, boolean limitReached, byte[] value) {}
