# A key of very many parts crashes the command that reads it

Open. A fixer found it while looking for inputs that the fuzzers could reach.

`gen --scenario` dies of a segmentation fault on a file whose only line is `a.a.a. … .a = 1`, with 400,000 parts. Configs and cluster files have the same parser.
toml++ 3.3 limits the nesting of values but not of keys, and it walks its tables by recursion. The API takes no TOML, so only an operator's own file can do this.
The fuzzers cannot reach it. Their inputs have at most 8,304 bytes, and a key of 4,141 parts passes under their sanitizers.

No fix was tried. A limit on a line's dots would refuse long lists of addresses, so it takes a second lexer or a later toml++.
`Config.RefusesAKeyOfVeryManyPartsForItsDepth` is expected to fail. It shows that no limit applies, with a key that is too short to crash the test.
