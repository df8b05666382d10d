
The first fix still dropped the plan if its opening failed before the machine's next step, when the leader had not measured its progress. The test above
failed in 7 of 24 runs. `TestResumedPlanContinuesIfItsOpeningLacksABaseBeforeTheNextStep` covers that order.
