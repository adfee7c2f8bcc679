import js from "@eslint/js";
import globals from "globals";

export default [
  { ignores: ["**/target/", "runs/"] },
  js.configs.recommended,
  {
    languageOptions: { globals: globals.browser },
    rules: { eqeqeq: ["error", "smart"], "no-var": "error", "prefer-const": "error" },
  },
  // The examples are plain scripts, since a page that is opened as a file may not import modules.
  { files: ["examples/**/*.js"], languageOptions: { sourceType: "script" } },
];
