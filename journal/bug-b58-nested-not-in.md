# B58: nested `NOT IN` doubled the plan at each level

A model that tested SQL found it. Ten levels made 3,068 stages, and sixteen gave no answer in 30 s. `NOT IN` reads its subquery twice, once to count nulls, and each reading was a copy.

From the second level on, the subquery has that count in it, and so is a [shared relation](shared-relations.md). Sixteen levels now run. An uncorrelated `EXISTS` was also planned twice at each level, and is now planned once.

`nested_subqueries_that_are_read_twice_give_a_plan_of_linear_size` allows ten levels fewer than 60 stages. It was not run on the old code.
