# B978: a damaged file that a leased version shares keeps its name

**Found by** a model that tested the release binary.

**How it shows.** A file of an edited table rots while an earlier version is leased. Two sound copies are made, but the damaged one keeps its name, and its worker finds it damaged again every 3 s. Release 8c22211a sets it aside once.

**The likely cause.** The repair links the name again from a twin, which is the same damaged inode. Its `*.damaged` name is a link to that inode too, and a `rename` between two such links succeeds and does nothing.

**Fix.** The guess was right. The earlier `*.damaged` is removed before the rename.

**Test.** `a_damaged_file_loses_its_name_though_a_link_to_it_was_set_aside_before`.

**Cost.** None.
