# New: a glob matched half a letter

## How it showed

`t/p=?` left out the folder `p=é`, on a disk and in a store, and the join exited with 0. A comparison of random folders and globs with Python's `fnmatch` found it.
By the same cause, `depot=[ÅØ]*` took `depot=Évry`.

## The cause

The `globset` crate matches bytes, and such a letter has two.

## The fix

Its regular expression is rewritten to match characters, as a shell and Spark do (`rows/folders/glob.rs`).

## The test

Six more cases of `a_glob_takes_whole_folders_and_rules_others_out_early`.

## What it cost

A glob that wrote `??` for one such letter no longer matches it. No format or message changed.

## The attempt to break it

An independent review read the change, and compared 107 random folders, most under a glob, with a model, on a disk, under `--input` and in S3. Their names had letters of two and four bytes, though no glob did. It found no fault.

Another review saw the test fail without the fix.
