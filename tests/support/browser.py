"""Runs a headless Chromium that can reach only 127.0.0.1."""

import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

BROWSER_OPTIONS = [
    "--headless",
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--disable-background-networking",
    "--disable-component-update",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--window-size=1280,1000",
]


def start_browser() -> webdriver.Chrome:
    paths = {name: shutil.which(name) for name in ("chromium", "chromedriver")}
    assert all(paths.values()), f"these programs must be on PATH: {paths}"
    options = webdriver.ChromeOptions()
    options.binary_location = paths["chromium"]
    # Chromium refuses to start its sandbox as root.
    for option in BROWSER_OPTIONS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(option)
    return webdriver.Chrome(options, Service(paths["chromedriver"]))
