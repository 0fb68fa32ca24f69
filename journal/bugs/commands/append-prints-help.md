# append exited with 0 and wrote nothing

An independent tester (a model) found it. With data that started with `-h` or `-V`, it printed the help or the version.

## Cause

The parser read the text as a cluster of short options, and a help option suppresses its errors.

## Fix

No command accepts clustered short options. `append` also refuses a help or version option beside other arguments, since the data
can be exactly `-h`.

## Tests

`UsageTest`; `edge/append_prints_help.py`.

## Cost

`tandem append STREAM --help` is now bad usage.
