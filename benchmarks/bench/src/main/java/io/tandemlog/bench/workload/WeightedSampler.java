package io.tandemlog.bench.workload;

import java.util.random.RandomGenerator;

/** Draws indexes in proportion to their weights. Immutable. */
final class WeightedSampler {
  private final double[] cumulativeWeights;

  WeightedSampler(double[] weights) {
    cumulativeWeights = weights.clone();
    for (int i = 1; i < weights.length; i++) {
      cumulativeWeights[i] += cumulativeWeights[i - 1];
    }
  }

  double getTotalWeight() {
    return cumulativeWeights[cumulativeWeights.length - 1];
  }

  int sampleIndex(RandomGenerator random) {
    double target = random.nextDouble() * getTotalWeight();
    int low = 0;
    int high = cumulativeWeights.length - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (cumulativeWeights[middle] > target) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
