"""steward-3. A token is revoked with `restore --revoke` (--control: with `access revoke` after that restore). The site reports, and a second restore follows."""
from fleet import *
def case():
    c = Fleet(network(1)).up(); token = c.api("tokens", {"name": "leaver", "role": "operator"})["token"]; tiercast("backup", "b.json")
    c.restore("b.json", *([] if CONTROL else ["--revoke", "leaver"])); c.served(); time.sleep(3)
    if CONTROL: tiercast("access", "revoke", "leaver")
    need(c.ask("whoami", token=token)[0] == 401, "it is not revoked"); time.sleep(2)
    c.restore("b.json"); c.served()
    works = within(8, lambda: c.ask("backup", token=token)[0] == 200)
    return bool(works), f"the revoked token's GET /v1/backup gets {c.ask('backup', token=token)[0]} after every site has reported"
main(case)
