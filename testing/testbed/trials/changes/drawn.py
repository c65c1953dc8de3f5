"""Draws statements that write to the table `t`, from the table `s`."""

import random
from dataclasses import dataclass

KEYS = [
    "t.k = s.k",
    "t.id = s.id",
    "t.k IS NOT DISTINCT FROM s.k",
    "t.k = s.k AND t.day = s.day",
    "t.id = s.id AND s.price > 3",
    "t.note = s.note",
]
OF_ONE = [
    "{0}.k % 3 = 0",
    "{0}.k IS NULL",
    "{0}.k = 7",
    "{0}.id % 97 = 5",
    "{0}.day = DATE '2027-01-02'",
    "{0}.price > 20",
    "{0}.note LIKE 'a%'",
    "NOT {0}.k < 40",
    "{0}.id BETWEEN 900 AND 1100",
    "false",
]
SUBQUERIES = [
    "t.k IN (SELECT k FROM s)",
    "t.id NOT IN (SELECT id FROM s WHERE id % 2 = 0) AND t.k = 1",
    "EXISTS (SELECT 1 FROM s WHERE s.id = t.id AND s.k > t.k)",
    "t.price > (SELECT avg(price) + 10 FROM t)",
    "t.id IN (SELECT max(id) FROM t GROUP BY k)",
]
VALUES = {
    "id": ["{0}.id + 1", "{0}.k"],
    "k": ["{0}.k", "NULL", "({0}.id % 50)::TEXT", "{0}.price"],
    "day": ["{0}.day", "{0}.day + 1", "'2027-01-03'", "NULL"],
    "note": ["{0}.note", "{0}.note || 'é'", "{0}.id", "NULL"],
    "price": ["{0}.price", "{0}.price / 4", "1.005", "coalesce({0}.k, 0) % 9"],
    "tags": ["{0}.tags"],
}
SOURCES = [
    "s",
    "(FROM s WHERE id % 3 > 0) AS s",
    "(FROM s QUALIFY row_number() OVER (PARTITION BY k ORDER BY id) = 1) AS s",
    "(SELECT DISTINCT * FROM t WHERE id % 11 = 0) AS s",
]


@dataclass
class Statement:
    text: str
    twice: str = "SELECT 1 WHERE false"
    """A query that has rows if the statement would change one row twice."""


def rows(count: int, first: int = 0, keys: int = 5000) -> str:
    """A tenth of them have the key 7, and each column has nulls. Every hundredth is there twice."""
    return f"""SELECT i AS id, (CASE i % 10 WHEN 0 THEN 7 WHEN 1 THEN NULL ELSE i % {keys} END)::INT AS k,
        DATE '2027-01-01' + nullif(i // 1500 % 4, 3)::INT AS day, CASE WHEN i % 13 > 0 THEN md5(i::TEXT) END AS note,
        (nullif(i % 101, 0) / 4)::DECIMAL(12, 2) AS price, CASE WHEN i % 7 > 0 THEN [i, NULL] END AS tags
        FROM range({first}, {first + count}) AS r(i), range(2) AS c(j) WHERE j = 0 OR i % 100 = {99 if first == 0 else -1}"""


class Drawing(random.Random):
    def statement(self) -> Statement:
        return self.choice([self.insert, self.delete, self.update, self.merge, self.merge])()

    def insert(self) -> Statement:
        columns = self.columns()
        forms = [
            f"FROM s WHERE {self.test('s')}",
            f"({', '.join(columns)}) SELECT {', '.join(self.value(it, 's') for it in columns)} FROM s",
            f"BY NAME SELECT {', '.join(columns)} FROM t WHERE {self.test('t')}",
            "(price, id, day, note) VALUES (1.255, '3', '2027-01-02', 4), ('7', 2.5, NULL, 'x')",
        ]
        return Statement(f"INSERT INTO t {self.choice(forms)}")

    def delete(self) -> Statement:
        forms = [
            f"WHERE {self.test('t')}",
            f"WHERE {self.choice(SUBQUERIES)}",
            f"USING s WHERE {self.choice(KEYS)} AND {self.test('s')}",
        ]
        return Statement(f"DELETE FROM t {self.choice(forms)}")

    def update(self) -> Statement:
        if self.random() < 0.5:
            return Statement(
                f"UPDATE t {self.assignments('t')} WHERE {self.choice([self.test('t'), *SUBQUERIES[:3]])}"
            )
        source, on = self.choice(SOURCES), self.choice(KEYS)
        return Statement(
            f"UPDATE t {self.assignments('ts')} FROM {source} WHERE {on}", twice(source, on, "true")
        )

    def merge(self) -> Statement:
        source, on, clauses, acts = self.choice(SOURCES), self.choice(KEYS), [], []
        for kind, tables in self.sample(
            [("MATCHED", "ts"), ("NOT MATCHED", "s"), ("NOT MATCHED BY SOURCE", "t")],
            self.randint(1, 3),
        ):
            tests = [self.test(self.choice(tables)) for _ in range(self.randint(1, 2))]
            if tables != "t" and self.random() < 0.6:
                tests[-1] = ""
            for test in tests:
                action = self.action(tables)
                clauses.append(f"WHEN {kind} {test and 'AND ' + test} THEN {action}")
                acts += [f"WHEN {test or 'true'} THEN {action != 'DO NOTHING'}"] * (tables == "ts")
        changes = f"CASE {' '.join(acts)} END" if acts else "false"
        return Statement(
            f"MERGE INTO t USING {source} ON {on} {' '.join(clauses)}", twice(source, on, changes)
        )

    def action(self, tables: str) -> str:
        columns = self.columns()
        listed = f"INSERT ({', '.join(columns)}) VALUES ({', '.join(self.value(it, 's') for it in columns)})"
        update = f"UPDATE {self.assignments(tables)}"
        actions = {
            "ts": [update, update, "UPDATE SET *", "DELETE"],
            "s": [listed, "INSERT *"],
            "t": [update, "DELETE"],
        }
        return "DO NOTHING" if self.random() < 0.1 else self.choice(actions[tables])

    def assignments(self, tables: str) -> str:
        return "SET " + ", ".join(
            f"{it} = {self.value(it, self.choice(tables))}" for it in self.columns()
        )

    def columns(self) -> list[str]:
        return self.sample(sorted(VALUES), self.randint(2, 4))

    def value(self, column: str, table: str) -> str:
        return self.choice(VALUES[column]).format(table)

    def test(self, table: str) -> str:
        return self.choice(OF_ONE).format(table)


def twice(source: str, on: str, changes: str) -> str:
    return f"SELECT 1 FROM t JOIN {source} ON {on} WHERE {changes} GROUP BY t.rowid HAVING count(*) > 1"
