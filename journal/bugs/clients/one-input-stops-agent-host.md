# One agent's input stopped the example hosts

An independent tester (a model) found it. A binary or large input, a trimmed inbox or a deleted one ended the whole host, or in
Java one agent without a message.

## Cause

The agents treated all of these as fatal, and the hosts did not separate their agents' failures.

## Fix

Invalid UTF-8 is decoded with replacement characters, an oversized answer becomes a reply with an `error` header, and trimmed
inputs are skipped with a warning. A host reports any other failure, serves its other agents, and exits with 1 once all have
ended.

## Tests

`AgentInputTest.continuesAfterATrimAnOversizedAnswerAndADeletedSender` and
`test_example_host_outlasts_bad_inputs_and_a_deleted_inbox`; `clients/java_agent_host_stops.py` and
`reports/o6_python_host_exits.py`.

## Cost

None.
