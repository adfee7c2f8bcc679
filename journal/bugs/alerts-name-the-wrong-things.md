# Alerts named the wrong regions, causes and controllers

**Found by** the `reports` tester, a model.

**How it showed.** A target label `region` tripled the alerts. A reader of Prometheus's rules, a model, also got the cause of mere advice in a warning, and a runbook at a dead controller.

**Cause.** The manual lacked `honor_labels`. Causes were found by name alone. And `topk` chose at random once no scrape succeeded.

**Fix.** The manual has that setting, causes and sites go by severity too, and the link leads to the controller that was scraped last.

**Test.** `alerts-test.yaml`. Only the tester's script covers the manual's setting.

**Cost.** None.
