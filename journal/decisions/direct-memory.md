# Large buffers wait for direct memory
