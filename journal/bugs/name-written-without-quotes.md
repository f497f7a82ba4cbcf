# A site called `o'hare` made a cluster file that nothing could read

Fixed. A fixer found it by giving `toml_files_fuzz` hand-made inputs, with each kind of character in each place. The fuzzer had not reached it by itself.

toml++ 3.3 leaves the quotes off a key whose only odd characters are `'`, a tab or a line break. The keys under `[sites]`, `[core_ports]` and `[captures]` are users' names.
So `init --config` succeeded with a site `"o'hare"`, and every command then refused the cluster file for its syntax. A name that ended in a tab lost the tab.

`FormatTable` now writes a config's keys and headers, and leaves only the values to toml++. For other names the text was byte for byte the same in three comparisons, which matters as `gen` compares it with a folder's old file.

`Config.ReadsBackNamesThatNeedQuotes` failed before the fix. `init` and `status` showed the bug and the fix with the real program.
