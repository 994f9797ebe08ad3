/** Decides which replica of a group leads. */
package com.rivanne.replication.leadership;
