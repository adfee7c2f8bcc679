"""The operator's HTTPS client. Each thread keeps its own connections."""

import http.client
import json
import random
import socket
import ssl
import threading

from drive.cluster import CONTROLLERS


class Api:
    def __init__(self, cluster):
        profile = json.loads((cluster.keys / "cluster.json").read_text())
        self._tls = ssl.create_default_context(cadata=profile["ca"])
        self._headers = {"Authorization": "Bearer " + profile["token"], "Content-Type": "application/json"}
        self._ports = cluster.api_port
        self._local = threading.local()

    def call(self, controller, path, body=None, method=None):
        """Returns the answer, or None unless it came with status 200."""
        links = vars(self._local)
        if controller not in links:
            port = self._ports[controller]
            links[controller] = http.client.HTTPSConnection("127.0.0.1", port, timeout=5, context=self._tls)
        link = links[controller]
        reused = link.sock is not None
        try:
            verb = method or ("POST" if body else "GET")
            link.request(verb, path, body and json.dumps(body).encode(), self._headers)
            response = link.getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException) as error:
            link.close()
            outlived = reused and not isinstance(error, socket.timeout)  # the controller has restarted since
            return self.call(controller, path, body, method) if outlived else None
        if method == "DELETE" and response.status == 404:
            return {"state": "unknown"}  # there was nothing to delete, perhaps since an earlier try
        return json.loads(text) if response.status == 200 else None

    def controllers_ready(self):
        return all(self.call(controller, "/readyz") for controller in CONTROLLERS)

    def agent_of(self, site):
        ledger = self.call(random.choice(CONTROLLERS), f"/v1/sites/{site}/ledger")
        return ledger and ledger.get("owner", {}).get("viewer_address")

    def leader_of(self, site):
        answer = self.call(random.choice(CONTROLLERS), "/v1/leaders")
        leader = answer["leaders"][site % len(answer["leaders"])] if answer else -1
        return CONTROLLERS[leader] if leader >= 0 else None

    def sites_served(self):
        sites = self.call(CONTROLLERS[0], "/v1/sites")
        return sites and all(site["condition"] in ("ok", "recovering", "short", "parking") for site in sites["sites"])
