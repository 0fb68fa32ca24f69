# Timers that repeat messages
