package com.rivanne.storage.wal;

/** A segment file. Its number only identifies it: the batch headers define the order. */
record Segment(int number, long length) {}
