# Where the time goes

## Questions

Local runs have cheap packets and no stolen processors, so only separate machines can answer these:

1. Which of the cycle, the seals, the syncs and the holds buy the most latency for their CPU, and where do shorter ones begin to harm?
2. Does a rule that derives them from the machine's spare CPU reach that latency, and stay stable as the machines fill?
3. What do the changes to commits, admission and shedding gain there, against da2b78bd?
