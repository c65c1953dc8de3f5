"""The algebra of recognized files, comparisons and changed lookups, on tables of a few dozen rows.

Each night's result must equal a nested-loop join. Each of the named rules is a planted bug.
"""
import itertools
import random
import sys
from collections import Counter

BUGS = ["sets_not_counts", "repeats_allowed", "lookup_repeats_allowed", "no_group_salt", "null_keys_never_compared", "revised_gives_back",
        "joined_rows_kept", "no_merge", "strike_ignores_lookup", "deleted_lookup_keys_ignored", "small_users_ignored",
        "null_safe_small_users"]


def history(seed: int, bug: str | None) -> bool:
    draw = random.Random(seed)
    keeps_all, classes = draw.random() < 0.5, draw.choice([2, 5, 1 << 30])
    of_big, is_null_safe, is_unique = draw.random() < 0.5, draw.random() < 0.3, draw.random() < 0.4
    is_lookup_unique = draw.random() < 0.6
    value = lambda n: None if draw.random() < 0.12 else draw.randrange(n)
    row = lambda: (value(8), value(4))
    cls = lambda key, salt=0: hash((-7 if key is None else key, salt, seed)) % classes
    partners = lambda r, small: [s for s in small if s[0] is not None and s[0] == r[0]]

    def join(rows):
        pairs = [(r, s) for r in rows for s in partners(r, small) or [None] * keeps_all]
        used = lambda r, s: r[1] if of_big else s and s[1]
        found = lambda key: [it for it in lookup if it[0] == key and (is_null_safe or key is not None)]
        return [(r, s, it) for r, s in pairs for it in found(used(r, s)) or [None]]

    def fresh(files):
        rows = [r for file in files for r in file]
        shipped = [r for r in rows if keeps_all or r[0] is not None]
        return {"files": files, "result": join(rows), "joined": len(shipped), "uneven": uneven(rows)}

    def tidy(rows, is_unique=is_unique):
        return list({it[0]: it for it in rows}.values()) if is_unique else rows

    uneven = lambda rows: not keeps_all and any(len(join([r])) > 1 for r in rows)
    even = lambda g: len(g["result"]) == g["joined"] and not g["uneven"]
    no_repeats = lambda g: even(g) if keeps_all else not g["uneven"]
    digest = lambda rows: Counter(set(rows) if bug == "sets_not_counts" else rows)
    small, lookup = tidy([row() for _ in range(7)]), tidy([row() for _ in range(4)], is_lookup_unique)
    groups = [fresh([[row() for _ in range(draw.randrange(5))] for _ in range(2)]) for _ in range(3)]
    for _ in range(8):
        news = [[list(file) for file in g["files"]] for g in groups]
        for _ in range(draw.randrange(3)):
            one, other = draw.choice(draw.choice(news)), draw.choice(draw.choice(news))
            kind = draw.randrange(5)
            if kind == 0:
                one.extend(list(one))
            elif kind == 1:
                one.append(row())
            elif one and kind == 2:
                one.pop(draw.randrange(len(one)))
            elif one:
                other.append(one.pop())
        old_small, old_lookup = small, lookup
        small = tidy(small[1:] + [row()]) if draw.random() < 0.4 else small
        lookup = tidy(lookup[1:] + [row()], is_lookup_unique) if draw.random() < 0.4 else lookup
        differing = lambda a, b: list((Counter(a) - Counter(b)) + (Counter(b) - Counter(a)))
        dirty = {cls(it[0]) for it in differing(old_small, small)}
        changed = differing(old_lookup, lookup)
        used = {cls(it[0], 1) for it in changed if it in lookup or bug != "deleted_lookup_keys_ignored"}
        flat = lambda files: [r for file in files for r in file]
        if used and not of_big and is_null_safe and bug != "null_safe_small_users":
            groups = [fresh(files) for files in news]
            continue
        if not of_big:
            dirty |= {cls(s[0]) for s in small if cls(s[1], 1) in used and bug != "small_users_ignored"}
            used = set()

        lost = [at for at, g in enumerate(groups) if digest(flat(g["files"])) != digest(flat(news[at]))]
        for a, b in itertools.combinations(lost, 2):
            if len(lost) > 1 and digest(flat(groups[a]["files"] + groups[b]["files"])) == digest(flat(news[a] + news[b])):
                if bug != "no_merge":
                    for name in ["result", "joined"]:
                        groups[a][name] += groups[b][name]
                    groups[a]["uneven"] |= groups[b]["uneven"]
                    news[a], news[b], groups[b] = news[a] + news[b], [[]], fresh([[]])
                lost = [it for it in lost if it not in (a, b)]
                break
        compared = [at for at in lost if no_repeats(groups[at]) or is_lookup_unique or bug == "lookup_repeats_allowed"]
        if not all(no_repeats(groups[at]) for at in compared) and bug != "repeats_allowed":
            dirty |= {it for it, count in Counter(cls(s[0]) for s in small if s[0] is not None).items() if count > 1}
        counts = lambda r: (keeps_all and bug != "null_keys_never_compared") or r[0] is not None
        salted = lambda at, rows: [(r, 0 if bug == "no_group_salt" else at) for r in rows if counts(r)]
        dirty |= {cls(r[0]) for r, _ in differing(
            [it for at in compared for it in salted(at, flat(news[at]))],
            [it for at in compared for it in salted(at, [r for r, *_ in groups[at]["result"]])])}
        is_taken = lambda r: cls(r[0]) in dirty or cls(r[1], 1) in used
        is_struck = (lambda r: cls(r[0]) in dirty) if bug == "strike_ignores_lookup" else is_taken
        for at, g in enumerate(groups):
            if at in lost and at not in compared:
                groups[at] = fresh(news[at])
                continue
            gives_back = even(g) and not used and (at not in compared or bug == "revised_gives_back")
            if at in compared and bug != "joined_rows_kept":
                g["joined"] = sum(keeps_all or r[0] is not None for r in flat(news[at]))
            taken = [r for r in ([r for r, *_ in g["result"]] if gives_back else flat(news[at])) if is_taken(r)]
            g["result"] = [it for it in g["result"] if not is_struck(it[0])] + join(taken)
            g["files"], g["uneven"] = news[at], g["uneven"] or uneven(taken)
        if Counter(it for g in groups for it in g["result"]) != Counter(join(flat(flat(news)))):
            return False
    return True


for bug in [None, *BUGS]:
    count = 1000 if bug else int(sys.argv[1])
    print(bug, sum(not history(seed, bug) for seed in range(count)), "wrong of", count)
