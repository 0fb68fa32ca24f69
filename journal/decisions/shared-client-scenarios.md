# One set of scenarios for three clients

**The problem.** Each client had its own scripted tests, and four of the TypeScript bugs of release 0.3.0 had been fixed earlier in Java or Python. Python had 37 scripted tests of commits alone, while TypeScript used its scripted gateway in 16 places.

| Option | Assessment |
|---|---|
| Scenarios as data, with an interpreter and a gateway in each language | Not built. It needs three gateways, and a language for loops and seeded faults. |
| Scenarios in Python against one gateway, with a driver process for each language | Chosen. A driver has 100 to 170 lines, and uses only the public calls. |

There are 90 scenarios, counting parameters and seeds. The 270 runs took 64 to 70 s on a loaded machine. 32 tests moved here from the Python client. Those that patch a clock or a private constant, or that use a series, remain there. Java keeps its scripted tests, which run in virtual time.

**What they found.** No client reordered, repeated or lost a record. A TypeScript `connect` that timed out before its first refusal did not name the address, and now does. Three differences remain, none of which breaks a promise:

- A follow of a deleted stream ends normally in Java and Python, and throws in TypeScript. Each guide says so.
- After a gap in a follow's offsets, Java and Python end the follow, and TypeScript reconnects and fetches the missing record.
- Java stays connected to a node that is not initialized, because `tandem cluster init` needs that. Python dials again.

**What went wrong.** Two scenarios that were exact inside one event loop had a race across processes. In one, the client sent a probe before the scenario had replaced `on_commit`, and nothing answered it. In the other, the scenario answered before the client had received all calls.

**Not covered.** Prefix follows and consumer groups need a gateway that stores cursors and lists names. They keep their tests in each language, and share the fault cases.
