package io.tandemlog.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExchangeSourceTest {
  private static final String PHASE = "'phases':[{'duration_s':10,'rate_per_s':10000}]";

  @Test
  void repeatsForTheSameSeed() {
    assertThat(generateExchanges(PHASE).toString()).isEqualTo(generateExchanges(PHASE).toString());
  }

  @Test
  void followsTheRateOfEachPhase() {
    List<Exchange> exchanges =
        generateExchanges(
            "'phases':[{'duration_s':2,'rate_per_s':5000},{'duration_s':1,'rate_per_s':0},"
                + "{'duration_s':4,'rate_per_s':20000,'arrivals':'bursty'}]");
    Predicate<Exchange> isBursty = exchange -> exchange.getIntendedMicros() >= 3_000_000;
    assertThat(exchanges.size()).isCloseTo(90_000, within(1500));
    assertThat(getShare(exchanges, isBursty)).isCloseTo(8.0 / 9, within(0.01));
    assertThat(exchanges).noneMatch(exchange -> exchange.getIntendedMicros() / 1_000_000 == 2);
    assertThat(
            getShare(
                exchanges.stream().filter(isBursty).toList(),
                exchange -> exchange.getIntendedMicros() % 1_000_000 < 200_000))
        .isCloseTo(0.4, within(0.01));
  }

  @Test
  void drawsZipfRanksIndependently() {
    String zipf = "{'distribution':'zipf','exponent':1}";
    List<Exchange> exchanges =
        generateExchanges(PHASE + ",'sender':" + zipf + ",'receiver':" + zipf);
    double topShare = 1 / IntStream.rangeClosed(1, 1000).mapToDouble(rank -> 1.0 / rank).sum();
    int topSender = findMostFrequentStream(exchanges, 0);
    int topReceiver = findMostFrequentStream(exchanges, 1);
    assertThat(topSender).isNotEqualTo(topReceiver);
    assertThat(getShare(exchanges, each -> each.getStream(0) == topSender))
        .isCloseTo(topShare, within(0.005));
    assertThat(getShare(exchanges, each -> each.getStream(1) == topReceiver))
        .isCloseTo(topShare, within(0.005));
  }

  @Test
  void movesTheHotStreamAtEachReshuffle() {
    List<Exchange> exchanges =
        generateExchanges(
            PHASE + ",'receiver':{'hot_streams':1,'hot_share':0.5,'reshuffle_every_s':5}");
    int hotStream =
        findMostFrequentStream(
            exchanges.stream().filter(each -> each.getIntendedMicros() < 5_000_000).toList(), 1);
    assertThat(getShare(exchanges, each -> each.getStream(1) == hotStream))
        .isCloseTo(0.25, within(0.01));
  }

  @Test
  void drawsSizesWidthsAndDuplicates() {
    List<Exchange> exchanges =
        generateExchanges(
            PHASE
                + ",'result_bytes':{'distribution':'lognormal','median':1000,'sigma':1,'max':9000}"
                + ",'receivers_per_transaction':[{'count':1,'weight':9},{'count':20,'weight':1}]"
                + ",'duplicate_submit_share':0.2");
    assertThat(getShare(exchanges, each -> each.getLength(1) < 1000)).isCloseTo(0.5, within(0.01));
    assertThat(getShare(exchanges, each -> each.getLength(1) > 2718))
        .isCloseTo(0.159, within(0.01));
    assertThat(getShare(exchanges, each -> each.getLength(1) > 9000)).isZero();
    assertThat(getShare(exchanges, each -> each.getAppendCount() == 21))
        .isCloseTo(0.1, within(0.01));
    assertThat(getShare(exchanges, Exchange::isResubmitted)).isCloseTo(0.2, within(0.01));
    assertThat(exchanges)
        .allMatch(
            each ->
                IntStream.range(0, each.getAppendCount()).map(each::getStream).distinct().count()
                    == each.getAppendCount());
  }

  @Test
  void usesOnlyAgentsThatAreAlive() {
    assertThat(generateExchanges(PHASE + ",'new_agents_per_s':250"))
        .allMatch(
            exchange -> {
              long age = exchange.getStream(1) - exchange.getIntendedMicros() / 4000;
              return age >= 0 && age < 1000;
            });
  }

  @Test
  void permutesEverySize() {
    for (int size = 1; size < 300; size++) {
      Permutation permutation = new Permutation(size, size);
      assertThat(IntStream.range(0, size).map(permutation::getValue).sorted().toArray())
          .isEqualTo(IntStream.range(0, size).toArray());
    }
  }

  @Test
  void drawsRandomFaultsThatDoNotOverlap() {
    Workload workload =
        WorkloadParserTest.parseFields(
            "'name':'w','seed':1,'agents':9,'phases':[{'duration_s':1800,'rate_per_s':1}]");
    List<Fault> faults = RandomFaults.addRandomFaults(workload, 5, 3).faults();
    assertThat(faults).isEqualTo(RandomFaults.addRandomFaults(workload, 5, 3).faults());
    assertThat(faults.stream().limit(13).map(Fault::action).distinct()).hasSize(7);
    assertThat(faults).allMatch(fault -> fault.count() == 1 || !fault.action().destroysData());
    for (int i = 1; i < faults.size(); i++) {
      assertThat(faults.get(i).startMicros()).isGreaterThan(faults.get(i - 1).getEndMicros());
    }
  }

  private static List<Exchange> generateExchanges(String fields) {
    Population population =
        new Population(
            WorkloadParserTest.parseFields("'name':'w','seed':1,'agents':1000," + fields));
    List<Exchange> exchanges = new ArrayList<>();
    for (int clientIndex = 0; clientIndex < 8; clientIndex++) {
      ExchangeSource source = new ExchangeSource(population, clientIndex);
      Stream.generate(source::createNextExchange)
          .takeWhile(Objects::nonNull)
          .forEach(exchanges::add);
    }
    return exchanges;
  }

  private static double getShare(List<Exchange> exchanges, Predicate<Exchange> condition) {
    return (double) exchanges.stream().filter(condition).count() / exchanges.size();
  }

  private static int findMostFrequentStream(List<Exchange> exchanges, int appendIndex) {
    Map<Integer, Integer> counts = new HashMap<>();
    exchanges.forEach(exchange -> counts.merge(exchange.getStream(appendIndex), 1, Integer::sum));
    return Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
  }
}
